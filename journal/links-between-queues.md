# Links between queues

**Decision.** Mending a topic's link is a step of the queue's pending change, so no client learns of the change before it. A source's link to its dead-letter queue is only a cache: its shard asks the catalog when the target has gone.
[The mechanism](../docs/internals/moves.md#links).

## The problem

An entry copied another queue's address, and the caller of a change corrected the copy after the change was settled. That kept a promise only to the one client that waited for the answer.
Other clients saw the change first, a crash left the mending to a later round, and each new way in had to remember to call it. Restores of backups and of orphans did not.
These bugs came of it: [lost publishes](bugs/publish-passed-a-new-queue.md), [dropped copies](bugs/waiting-copies-dropped.md), [too many deliveries](bugs/restored-source-had-no-target.md),
[nodes out of memory](bugs/mending-a-large-topic.md), [needless 503s](bugs/healthy-queue-needed-dead-shard.md) and [a stopped wide queue](bugs/tidying-stopped-a-wide-queue.md).

Only the chosen designs were built. The others were weighed by reasoning.

## Topics

| Option | Outcome |
|---|---|
| Write the queue and its topics at once | One write of any size. It also fences no gateway whose copy lags. |
| Ask the catalog at each publish that meets a broken link | A topic with one deleted subscriber would stop with the catalog. |
| Mark the link as unsure, change the queue, then mend | Twice the rewrites of the topic, and clearing a stale mark races a late write. |
| A new phase, "opening" | It would protect nobody until the upgrade is finalized. |
| Give no route to any pending queue until its links are in force | A catalog that fails amid a change of policy would stop a working queue. |
| The same for new and deleted queues only, and settle nothing sooner | Chosen. It needs no new form. |

The entry does not say that it is a creation. It counts as one while its times of creation and change are equal, which errs toward waiting.

A pending topic does not say which of its links are new either. But a link has the version of the queue that it was made for. If that is an earlier one, the link came into force before that version was settled.
So a topic's stuck tag holds up none of its queues.

**What is left.** A link has only a hash of the policy. While a change from one policy to another is unanswered and not yet shown, a gateway that has heard of it judges by the new one, and a lagging one by the old.
Refusing those publishes would let any subscriber stop a topic by changing its policy over and over.

## Dead letters

The same design fails here. A new dead-letter queue would stay closed while any source's shard is down, and a wide source stops if it is changed while a part is down.
But here a shard decides, and only in a rare case: an exhausted message whose target has refused it. A question to the catalog costs little there.

A lease on the answer "no such queue" would spare most questions, but would be safe only if a creation outwaited it on another node's clock. So each receive asks.

## Costs

- A queue that is created again has no route while one of its topics' shards is down. Before, its creation got 503, and it served but missed publishes.
- A new policy or delay is not begun while such a shard is down. Before, it got 503 and took effect.
- While a dead-letter queue is deleted, each delivery past `maxReceiveCount` takes a round trip to the catalog. With no catalog those messages wait, and other receives of that queue can take 500 ms longer.
- A publication with any fallback takes 58 bytes for each addressee, from 25.
