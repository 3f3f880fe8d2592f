# Counting a large backlog across trades

**A record.** On [27 nodes](where-the-other-half-goes.md), a sum of gauges was 91,708 short after a rebuild. A second run counted exactly, but traded no replica, as the first had. So we counted across trades, and nothing was missing.

**Method.** Three real nodes on one busy machine, with six shards. `tideq bench` filled 24 queues with messages of 64 bytes. A client then summed their exact counts, over and over.
Meanwhile two nodes joined, one node was wiped 20 s later, and another was drained, 10 s into which a newcomer was killed and restarted. Last, `tideq bench` drained the queues and checked each message.

| Messages | Sums | Wrong or refused | Lost, doubled, changed or left over |
|--:|--:|--:|--:|
| 20,000,000 | 1,524 | 0 | 0 |
| 10,000,000 | 1,134 | 0 | 0 |

Both runs were of `bedd9f18`. They had no traffic during the trades, and a fortieth of that backlog at most. In each, [`shard verify` failed once](bugs/verify-failed-at-a-handover.md).
