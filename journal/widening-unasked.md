# Widening a queue unasked

**Today** a large queue is [widened sooner](widening-with-a-reserve.md).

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

## A wait that never ended

On [27 machines](where-the-time-goes.md) the busiest queue fell behind for 80 s and stayed narrow. Its 30 s began anew whenever 8 s passed without a survey that found its leader saturated *and* every shard led.

We first suspected that a throttled queue no longer looks busy. But it was served 8,000 a second, where a node's share was 5,300. A later run logged each survey. In 3 of the 16 after its first saturation the leader did not look so, though the queue was up to 2 s behind, and in two
some shard was changing hands. A cluster under strain has most of both. The failed run had no such log, so that is the likely cause and not a proven one.

The wait now runs while the queue stays busy, and needs a saturated leader at its start, at its end and at least every 30 s. A sound cluster is needed only at the moment of widening.
`aQueueThatTakesSomeTimeToSaturateEachLeaderIsWidened` failed before, and the tests that leave a queue narrow are unchanged.
In that run the queue was widened 30 s after it first saturated a leader.

**Changed since.** It was wrong to need a sound cluster only at the moment of widening. A leader that was saturated only while another node was away then had its queue [widened for good at that node's return](bugs/widened-for-a-fault.md).
Saturation now counts only in surveys that find every node up and every shard led, and the survey that widens the queue must see some. A survey that finds the cluster unsound still does not restart the wait.
