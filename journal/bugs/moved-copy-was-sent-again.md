# After a loss, a topic's copy that had moved on was in both queues

**Left only for publishes from before format 8,** which `status` reports while they wait: [only formats 8 and 9 are written](../migrating-old-data.md) now. `UndoneFormerCopiesTest` shows the rest, on disks that `641eee0c` wrote.

**Fixed,** for copies that arrive once the upgrade is finalized.

**Found by** an independent test of accepted losses. The survivor had missed ten copies and their moves to a dead-letter queue on a sound shard. All ten were then in both queues. Under random moves 72 of 120 copies were doubled, and none of 320 plain sends. 0.3.0 does the same.

**Cause.** A message that came by a move names that move when it leaves, so the recall leaves a stranded lease, which leads it on when it comes again. A copy had no `MoveId`. Nothing tied the topic's resend to the move. For the same reason a copy that a worker held came again with no lease, and so had two workers.

| Option | Verdict |
|---|---|
| Send no copy again | It loses acknowledged publishes. |
| Look the copy up in the `ArrivalNotes` as it leaves | They are keyed by log position and last five minutes, and a leader can die before it writes one. It does nothing for leases. |
| Make a copy a move in all respects, with a row | Rows stay while a replica of the source is away. At a topic's rates that fills disks. |
| **Give a copy a `MoveId`, and a row only amid a recall** | Chosen, and the only one built. |

**Fix.** A copy's body begins with its `MoveId`. We had thought that its tag had no bit for that. But a queue's own delay is never long, so the fourth state of the two bits for long delays was free. Stranded leases, gaps and deleted queues' relays then work for copies as they are.
Those find a message that has come again by its inbox row. So copies leave rows until every shard has repeated its moves, and [topics now count in that](fifo-send-overtook-resent-copies.md). The first try lacked that half: the copy came after the recall had heard all, and was counted until a receive led it on.

The row is keyed by the copy's identity. By its number, [a publish in a survivor's tail](survivors-tail-reused-ids.md) would have been given a lost one's move, and dropped.

**Cost.** 28 bytes in each copy's body, about 20 in its record, and an envelope to open at each receive. None of this was timed.

**Tests.** Four stories in `UndoneCopiesTest`: a copy that has moved on, one that comes while its next queue is down, one that was deleted two queues on, and one that a worker holds.

`ChainsOfMovesTest` also begins its random chains at a topic. Without the fix 4 of its 12 failed. With it, 100 passed.

## A copy in the survivor's tail

An independent test of the fix found 10 of 10 still doubled. The survivor had logged them without a commit, and the lost majority had taken them under other serial numbers. With no row, the floor passed for proof of the same arrival.
A serial number of a lost term lies past all that the survivor had. If a listed move's does, and the queue holds messages from before the loss, the recall now notes the move and searches that queue's copies. A needless search is usually short, since workers have come that far.
`TailOfAShardTest.copyInTheTailIsOnlyWhereItsLostTwinHadMoved` failed before.
