# A deletion that got 503 closed a queue for its topic's whole outage

**Fixed,** unless the topic's shard fails amid the call. No release had it.

**Found by** an independent test of the core.

**How it showed.** With its topic's shard down, `DeleteQueue` got 503. The queue stayed listed, answered 503 to every call, and vanished when the topic returned. A refused `CreateQueue` likewise took effect only then.

**Cause.** So that no publish vanishes, neither change may show before the topic knows of it. A new policy first asks whether the topics' shards answer. Creations and deletions did not, since that step compared settings, and they change none.

**Fix.** All three ask first, through `ChangeSteps.awaitTopics`, and write nothing if a shard is silent.

**Tests.** In `TopicLinkTest`, `aDeletionThatCannotReachTheTopicIsNotBegunAndTheQueueServes` and `norIsACreation`. The two tests of what a pending change shows now stop the topic after the entry's write, since they would otherwise never reach that state. Their assertions are the same.

## What is left

A shard that fails between its answer and the link's write leaves the change pending until it is back. To call the queue deleted sooner would let a lagging node address a publish to it afterwards, which is the loss that the wait prevents. Taking the deletion back is too late once its shard has dropped it. Telling the topic first, while the queue is only held, would lose publishes if the hold were then given up. None of these was built. `aQueueWhoseTopicFailsAmidItsDeletionIsGoneOrServes` is expected to fail.
