# Snapshots on a slow disk

**Decision.** While a snapshot's pages come, a round of the checkpointer that is only to get them off the heap ends before the flush. RocksDB's write buffers then set the pace.

## The problem

A node of 256 MB returns to 1.5 million small messages, on a disk whose syncs take 200 ms. `ce2dd663` caught up in under a minute. `641eee0c` installed three of its four snapshots, and then seemed to do nothing for 90 s, in four runs of four.

**Wrong guesses.** We read the changes between the two for a stall: a follower that waits for its twin's lineage, and one that takes no entries near a full disk. Neither was it.
A line in the log for each chunk and checkpoint showed that it never stood still.

| One run each | Pages pulled | Their bytes | Until the last snapshot had its pages |
|---|--:|--:|--:|
| `ce2dd663` | 35,000 | 53 MB | 29 s after the first |
| `641eee0c` | 645,000 | 86 MB | 97 s after the first |

**Cause.** Two things met.

- A stream that elects a leader while a replica is down keeps a trace, one row of 46 bytes, with each message of the next five minutes. Those were 600,000 of the pages. Which streams do depends on what the dead node led.
- A pull [waits for checkpoints](bugs/snapshot-outgrew-the-heap.md), and each took 1.0 to 2.0 s for about 1.9 MB of the heap's share. A page counts for 128 bytes more than it has, so that was 11,000 traces.

The second is the kind: any table of small rows was pulled at a share for each six syncs.

## Options

| Option | Verdict |
|---|---|
| Pack the traces, 64 to a page | A new layout, and it mends one table. |
| Count less than 128 bytes for a change | At most a factor of two, taken from the heap's safety. |
| Write the spare table straight to RocksDB | Its cursor is saved by checkpoints. After a crash the table could hold pages of another snapshot than the cursor's. |
| **Cut and write as ever, and leave out the flush and its note** | Chosen. RocksDB keeps whole batches in order, so what a crash leaves is still a checkpoint. Only the reclaimer and the waiters must not hear of it yet. |

A whole round still comes when something waits for one, when room is short, after the usual amount of log, and every 5 s.
At first that was 20 s, and `SnapshotTest.pullGoesOnWhereItWasAfterARestart` found a pull that began again after a power cut.

## Measured

The first story passed twice, and once on `641eee0c` too, since it depends on which streams elect. So we restarted both other nodes first, which gives every message a trace.
One run each, on three busy cores and not under the same load: `641eee0c` had installed three snapshots after 150 s, and this build was level after 95 s. That is still slow, and we did not look for the next limit.

**An outage.** In one of 15 set-ups of that story the fill ended in 503, and the logs were not kept. Most likely [a node had run out of heap](bugs/starved-compaction-filled-the-heap.md).

**Test.** `BulkPagesTest`.
