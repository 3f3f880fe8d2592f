# A healthy queue could not be described while its topic's shard was down

**Fixed** for `CreateQueue`. **Impossible** for a call that asks for the policy or the delay, as `All` does.

**Found by** an independent test of links. A topic's shard failed amid a change of a subscriber's delay. `GetQueueAttributes` and `CreateQueue` of that queue got 503 for the whole outage.

**Cause.** The new delay may not be shown until the topic's shard refuses older routes. A creation waited for any pending change.

**Fix.** A creation that suits the queue under any policy and delay waits only for the queue's own shards. Other attributes and the counts never waited.

**A failed fix.** We first kept the former policy and delay in the pending entry, and showed those. But direct calls went by the new ones.
An independent tester then had a partner read a queue for a whole outage while its owner was shown no policy, and saw half a change in 236 of 5,003 reads. A wrong answer is worse than a 503, so we took it out, with its stored form.

**Why nothing can be shown.** The queue's shard goes by the new policy. The topic's shard may only be cut off from us, with gateways that go by the old one. Either answer is then false for some calls.
Telling the topic first only turns that round: a silent topic may or may not have committed the new policy, and the two histories look the same from here.

**Test.** `TopicLinkTest.aQueueWhoseTopicFailsAmidANewDelayIsDeclaredButShowsNoDelayThatSendsDoNotGoBy`.
