# Widening a queue unasked

**Decision.** The catalog's leader widens a standard queue that has been too busy for one node for 30 s, on a sound cluster of over three nodes. The queue's attributes do not change. A wait of [about 5 s](where-the-other-half-goes.md#the-busiest-queue-was-never-widened) was [taken back](bugs/widened-queue-needs-all-shards.md).

## The problem

Left narrow, the first of 60,000 Zipf queues holds one of 27 nodes at 2.5 times the mean. `status` named it, and an operator had to act. We had left that to them since a part is never taken away.

## What a user could notice

| Risk | What we did |
|---|---|
| A raised `Width` would fail a repeated `CreateQueue` or a `SetQueueAttributes` that names the old one | `Width` now means the least number of parts. The parts alone change, and `LastModifiedTimestamp` stays. |
| Receives go to all parts alike, so an old backlog would get a fraction of them | A queue with over 10 s of sends visible is left alone. A bulk load is so left narrow too. |
| A widening stops its queue until every part has committed it | It begins only while every node is up and every shard is led. |
| The queue then needs all its shards | Not avoidable. So the threshold is three times that of the advice, and three nodes, which all store every message, widen nothing. |

The last row, 3,000 sends a second and 30 s are judgements. We measured no alternatives.

## Staying still

The advice is always at least one more part, which a loop would follow up to 64 whenever a part shared a heavy shard. So only a doubling counts, up to one part for each node,
and not during the last widening's look-ups. `AutoWideningTest` sends six times the load after a widening, and the parts stay.

## Evidence

Four real nodes on a shared machine, with one queue at 4,000 messages a second: it went to four parts, once. No attempt failed, the slowest send took 0.5 s,
and all 229,699 messages passed the checks. The gain in throughput has not been measured.

The simulator's seeds widen queues under faults through the same steps, but never reach the rate that sets this off.
