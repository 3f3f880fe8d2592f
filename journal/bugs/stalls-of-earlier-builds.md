# Five failures of earlier builds that were never explained

**One is fixed. Four stay open as leads:** none has come back, and no test can be written for a cause that is not known. In none was a message lost.

**Found by** our own runs, once each, mostly on separate machines. Their logs are gone.

| Failure | Since then | Tried again |
|---|---|---|
| [Catalog replicas out of heap](../separate-machines.md) on 1,000 nodes | Fixed: pages shrink with the cluster, and the same replicas then took twice the queues. `CatalogCopyTest.pagesForAThousandNodesAtOnceFitTheSmallestHeap` holds it. | No |
| [30 s of 503s in `damaged-moves`](../missing-bodies.md), on an overloaded machine | A likely cause was read from the code. | At full size, with a load average of up to 98 from other work. It passed, with 395,503 sends. Its only 503s were 95 changes of visibility whose outcome was in doubt. |
| [Nine instant 503s](../separate-machines.md#checking-availability-on-busy-machines) from a healthy node | [Two ways to such a 503](../one-slow-part.md) were closed, and each 503 is logged with its reason. | Four nodes, three times: one paused for 16 s, and 7 s later another's peer port was cut for 15 s. Queues were created, widened and deleted meanwhile. None of 69,995 calls through the other two failed. The first cut had been of outgoing packets. |
| [A shard stalled for 18 s](../separate-machines.md#third-round) on 81 nodes | [Two ways to such a stall](../one-slow-part.md#leads-on-a-replica-that-is-behind) were closed, with tests. | No: it takes 81 busy nodes. |
| [Calls stuck for a minute](../packets-between-nodes.md#bugs), with a growing heap | [Three defects that fit it](../one-slow-part.md#a-loop-that-is-fed-faster-than-it-works) were fixed, with tests. | No: it took 1.8 million sends a second. |

## Tried again

An independent test went through these and the [leads](../leads.md) on `4a23540c`, with up to six nodes on five cores of a busy machine.

| Stall | What was run | Result |
|---|---|---|
| Nine instant 503s; a shard stalled 18 s | Ten rounds of a pause and then a cut, 394,000 calls | No 503. The slowest call took 2 s. |
| 30 s of 503s | `damaged-moves --small`, once | No 503 |
| Calls stuck for a minute | Nothing: its size did not fit | |
| A zone's return | Three rates | Saturated, the rate nearly halves if the return meets the clients' timeouts. Sends of 30 to 36 s fit two timeouts of 15 s. |
| Not ready 120 s after a pause | Each pair of four nodes | Ready in 2.3 s |
| No new key for 12 s; a resume of 22 s | Seven and six cuts | 0.9 s and 2.4 s at most |
| A wide purge's 503 after 13 s | Five phases of slow disks | **It repeats,** at up to 12.8 s, as in 0.3.0. Each of its steps had its own 10 s, [which is fixed](each-step-waited-anew.md). |
