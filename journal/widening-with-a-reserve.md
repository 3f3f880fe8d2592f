# Widening while there is a reserve

**Decision.** One rule, `BusyQueues`, gives both the advice in `status` and the widener's verdict. A queue whose part is offered 5,000 sends a second is widened after two surveys, and a smaller one after 30 s. The goal of a worst p99 of 1 s was **met in no run** on one machine.

## The problem

On [27 machines](the-brief-on-27-machines.md#ten-minutes-with-backups) the busiest queue was widened 39 s into the ramp, and the next never, though `status` advised it. On faster machines even the busiest stayed narrow for 165 s.
The [old rule](widening-unasked.md) wanted the mean of a node's loops at 80% for 30 s, went by what was served, and then waited 315 s.

## The rule

| A part is offered | Its leader's thread is busy | It is widened after |
|---|--:|--:|
| 5,000 a second, and half a node's share | 30% | Two surveys, 2 s apart |
| 2,500, and half a node's share | 50% | 30 s |
| 1,000, on a shard that outweighs a node | 80%, or the node is strained | 30 s, as before |

New parts get a quarter of a node's share, where it was half. A queue so can double before it is named again, and is then widened at once.

- **What is offered** cannot be counted, since clients that wait send less. A shard whose thread is full, and whose sends wait, is taken to be offered twice what it serves. A router's repeats no longer count.
- **A stall** leaves a rush behind it. So the short wait is off for as long again as the shard had no leader, or no majority of working disks, and for 10 s under a new leader of the catalog. During the stall nothing counts.
- **A bulk load** was told by a backlog of 10 s, which none has after 3 s. The limit is now half the time that the queue has been busy, up to those 10 s.
- **A lead that changes hands** anywhere in the cluster no longer puts a widening off.

**The price.** A burst of over 5,000 a second that lasts 3 to 5 s, and that workers keep up with, now widens a queue for good. So may the rush after a fault that only clients saw. The tests' bursts of 4,000 for 20 s still leave it narrow.

**A wrong guess** was a thread load of 55% for the first row. On a ramp to 13,000 it widened at 8,300 a second, just as the shard was full, and the worst p99 was 1.4 s. And a large machine then led 13,000 a second at 57 to 61%, with 300 calls in line whenever its host took two cores.

## What it did

On the 27 machines, at 150,000 a second with nothing set by hand, four queues were widened, to 9, 5, 3 and 3 parts. That was 16, 29, 55 and 57 s after the load began. No other was.

On one machine, four nodes held the shards on two cores, beside four busy loops. One shard carried 8,900 a second. Each row is one run, and every message passed its checks.

| Load | Build | Widened after | Worst p99 of 2 s | Stolen by the host |
|---|---|--:|--:|--:|
| A step from 4,400 to 10,250 | The first form¹ | 4 s | 3.1 s | Not noted |
| A step from 10 to 10,250 | The first form¹ | 7 s | 4.7 s | Not noted |
| A ramp to 13,000 in 30 s | The first form¹ | 20 s | 1.4 s | Not noted |
| The same | Thresholds as they are | 15 s | 22 s | 19% of the machine, just after |
| The same | `8c09bfe9` | 46 s | 33 s | Much; the next run had 40 to 67% |
| The same, 20 minutes later | With all of this entry | 20 s | 12.6 s | 13 to 28% |
| The same | `8c09bfe9` | 42 s | 24 s, and rising | 1 to 25% |
| The same | With all of this entry | 12 s | 3.5 s | 0 to 8% |

¹ With a load of 55%, and a trial patch for the look-ups.

The last five rows show when each build widened, and little else. The machine was then so slow that one shard carried about 4,500 a second, and four parts at most 13,000. One more run was stopped for that.
The ramp with the present thresholds has not run on a quiet machine.

**What stands in the way.** In the first row the shard served 6,500 a second of the 10,250 until the widening, so the p99 had passed 1 s after 4 s. In the 2 s of the widening itself it served 5,000, since all calls in its line are refused and made again.
On the slow machine that dip was deeper: 2,500 a second for 4 s in the last row, just after a trade of four replicas, and 171 for 2 s in the other. We did not trace it.
To stay under 1 s the cluster would have to widen after about a second, and so for every burst. A queue that expects such a step needs its `Width` set.

## A hot shard and its leader

A leader that a hot shard made late was ejected, nine times in three minutes, and each heir was then as late.

| Option | Verdict |
|---|---|
| Never eject a node that is busy | Reasoned only. A node with too slow a processor is busy too, and `SlowNodeTest` demands that it gives way. |
| Go by the shards' weights | Reasoned only. They follow in 8 s, and an ejection takes 1.3. |
| Try one ejection, and take it back | Reasoned only. It is done so for links, but moves every lead of three nodes. |
| **Compare the shard with those that the node follows** | Chosen. It needs no message. Lateness is excused while a node leads a shard of 1,000 entries a second that outweighs a partner's leads. |

A thread that gets under 30% of a core is not excused, nor are slow disks and links. So a hot shard on a machine with half its speed stays there until its queue is widened, and a FIFO queue's stays. This was tested only in simulation (`HotShardTest`).

## Parts under one leader

The shards that are busy with one queue's parts are `Siblings`. The balancer parts them, and no chain of leads joins them again, unless it takes a part off a node with less capacity. An idle wide queue binds nothing, and the plan for a lost zone goes by weights alone.
In both runs of `8c09bfe9` two parts ended under one leader, after a capacity had been cut for a second ejection. That is still allowed, since the weak node would otherwise set the queue's rate.

## One slow part

Credit, windows and lines were already kept for each shard. What joins the parts is the client's own window.

- **Receives** [could ask a slow part last](slow-part-last.patch). In a test it then got at most 50 of 300 receives, for 104. That [made a repeat claim a second job](bugs/slow-part-split-a-repeat.md), and was taken out before any real run had timed it.
- **Sends with an ID** [cannot go elsewhere](bugs/widened-queue-needs-all-shards.md). A sender with a fixed number of connections so still slows to its slowest part, until that part's lead has moved.

## Machines that their hosts starve

**Not done:** shedding them sooner. In 170 s on the 27 machines, eight had spells with 3 cores or more stolen and bare round trips of 15 to 42 ms, against 5. But for one, those lasted 10 to 50 s. A node's share was cut 20 to 40 s into such a spell, to 60%, and stayed cut for at least 300 s.
So cuts come late and pile up. Deeper and shorter ones would fit those machines, but quick shares [have cascaded there before](where-the-other-half-goes.md#slow-nodes-made-slow-nodes), and one machine cannot try them. The same logs showed [a bug in ejections](bugs/ejection-revoked-at-once.md).
