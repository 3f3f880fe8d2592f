# A restore took an earlier purge for the last

**Fixed.**

**Found by** an independent test on real processes, before any release had it. Of 1,200 queues that were deleted on one shard between two cuts, the 601st and the last came back with the messages of an earlier purge, and no warning. The 601st was right a few cuts later, and the last never.

**Cause.** A cut listed 256 [notes](../undoing-a-purge.md) of a shard, and past 1,024 a purge got none. Neither left a trace, so the search could not tell a missing note from no purge.

**Fix.** A cut lists all notes, and a shard keeps 512. The purge that finds no room writes one more, which stands for all that follow while it is there. A search is refused if such a time lies between the purge that it has found and the time that was asked for, or if a wide queue's part may be missing in it. The refusal names the time that takes the noted purge.

Reading the search showed another way. Two purges with no ID have one `call`, and are told apart by a minute's distance. A part of the first that was late was within that minute, and was preferred to the same part of the second. The later one now wins.

| Other options | Against |
|---|---|
| A purge waits for room | It would wait for the store. |
| No limit | Deletions in a long outage of the store would grow the list, and a node's answer, without bound. |
| The overflow names its queues in a filter | It changes with each purge, and so races with its own removal. |

**Test.** `PurgeHoldsTest` and `QueueSearchTest`. The tests of the overflow and of the late part fail without the fix.

**Cost.** An overflow on any shard makes every tenant name the time of a purge from before it.

**Later.** If a part was empty in the second of two such purges, its late note of the first was still taken, [until purges got numbers](purge-search-trusted-clocks-and-silence.md).
