# Starved compaction filled the heap

**Fixed** for that cause. The heap of unsaved pages [still has no bound of its own](#what-is-left).

**Seen** once as an outage with no logs: node 3 was down, nodes 1 and 2 had been restarted, and a fill of 1.5 million small messages ended in 503 on nodes of 256 MB.

**Wrong guesses.** We read its "backlog 8,190" as the sends that had succeeded, and suspected [the proof of a current disk](../proving-a-disk-current.md). But 12 real rounds of those restarts and 373 simulated ones all served.
That number is only the benchmark's window. It gives up after 200 s, so the outage began some 70 s into the fill. Its count of failed attempts told the rest:

| In mid-fill | Failed attempts |
|---|--:|
| The two nodes are cut apart | 15,557 |
| One of them is killed | 29,808 |
| The outage | 30,334 |

So a node had exited. A tester (a model) repeated the whole fill on busy cores, and in one of six rounds node 2 ran out of heap. That the first outage was the same is likely, and not proved.

**Cause.** Compaction yields to the loops, and fell behind. From 20 files in level 0 RocksDB slows its writer, here to 156 KB/s, and at 36 it stops it.
That writer is the checkpointer, and no sender waits for it. Each message had a trace, so unsaved pages grew for 40 s, against a share of 3 MB.

| Option | Verdict |
|---|---|
| Refuse sends while pages are behind | It protects only a leader. A follower would have to stop taking entries too, and beside a dead node the shard would run at compaction's pace. Not built. |
| Raise compaction's priority | It takes time from calls, and another program can still starve it. |
| **Turn RocksDB's brakes off** | Chosen. They only moved the debt from the disk to the heap. |

**Measured** with node 2's compaction thread given only idle time on a busy core, one run each.

| | The fill | Heap after a full collection | Tables |
|---|---|--:|--:|
| Before | The node exited after 29 s | 69 of 85 MB | 22 |
| After | Passed | 29 MB | 299 |

**Cost.** Until compaction catches up, a read that misses the caches asks each of those tables' filters, and they stay in memory. In a further run all messages were then received and deleted in 59 s, with no failed call. By then the node had 453 tables and had peaked at 256 MiB, so a longer lag may take it past `memoryMb`.

**Test.** `SlowCompactionTest`, which failed without the fix.

## What is left

Only a snapshot's pull waits for unsaved pages. A node whose flushes stall while its log goes on would still fill its heap. That was not tried.
