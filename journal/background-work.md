# Catch-up and cleanup as background work

**Decision.** Catch-up, snapshots and cleanup run after a turn's other work, with a floor of a fifth of a full thread. A loop keeps one batch of catch-up on its
way to each peer, and each group is due 1.5 times its new entries besides. All limits go while commits wait for the replica.

## The problem
When a node returned, every lagging group was fed at once, at the priority of live traffic. Queues on healthy shards stalled for 600 ms
([where a stall goes](where-a-stall-goes.md)). A snapshot's dedup keys were indexed in one turn.

The simulator charges nothing for CPU, and its links are not shared between peers, so no seed could show either.

## Time
| Option | Verdict |
|---|---|
| A thread for catch-up | The log's window and the pages belong to the loop, so it would need locks or copies. |
| Only when the loop is idle | A steady load leaves it never idle, only with short turns. And a saturated node would never converge. |
| A fixed share | Wastes an idle loop, just when two copies should soon be three. |
| **Fill short turns up to 1 ms, and add a quarter to long ones** | Chosen. It needs no estimate of the load, since turns lengthen with it. |

A step that runs over is paid back in later turns. The floor of a fifth was reasoned, not tuned: sweeping must fit in it beside a catch-up.

A story with a loop that has no spare time at all found one fault. A pull that waited in the background held back the repeats that came once it was urgent.

## The network
We expected that to be the cure. On three machines of 4 cores at 7,700 messages a second, with a node down for 5 s, it was not:

| Seconds after the start | 5.5 | 5.7 | 5.9 | 6.2 | 6.5 | 6.9 |
|---|---|---|---|---|---|---|
| Messages completed in a tenth of a second (770 offered) | 705 | 179 | 64 | 50 | 251 | 1,231 |

A recording of one survivor showed no long collection, and its process at 45 to 61% of the machine. Each group had its own window, so the bytes on their way were bounded
only by the links, at 4 MB each. We took the donor's network for the limit, which on these machines is a tunnel in user space. Bounding the bytes removed the stall, and that is the only proof.

| Option | Verdict |
|---|---|
| A fixed rate, or a multiple of the live one | Tried [before](where-a-stall-goes.md#bystanders-of-a-catch-up). Five minutes away would take as long to make up on any network. |
| A small window alone | It slows by itself as queues grow. But at 300 ms it carries under 2 MB/s a loop, and a distant follower would never gain. |
| Steer by the delay of commits | Needs a baseline, which drifts by a factor of two on these machines. |
| **A window of one batch for each loop and peer, plus 1.5 times the new entries** | Chosen. |

| Slowest call while the node caught up, ms | |
|---|---|
| Background steps alone | 705, 1,121 |
| With the window | At most 300 and 332, which were the slowest calls of those whole returns |

With the window the node was level 5 to 9 s after its start.

## Snapshots
Dedup keys are now indexed 4,096 at a time, before the snapshot is installed, and views load in the background. For that while a shard has two indexes.
If the budget has no room for the second, the keys load in one turn, as before. The gain was not timed.

We had forgotten the catalog. In a drain on one machine the slowest call took 354 ms, while the node that had just installed its snapshot served nothing. It is now read in steps too.

Bodies are still fetched 16 MB at a time for each node, with no window. With 300,000 messages of 4 KB to rebuild, a second's send p99 reached 122 ms, against 50 before.
