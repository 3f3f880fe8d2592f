# A FIFO move task took memory for every group that it passed

**Fixed in part.** The memory is bounded, and the task waits instead. No release had it.

**Found by** reading. In a simulated shard, 40,000 groups were delayed when a task began, and their delays ended while it ran. Its own letters stood behind them. The queue then took 7.7 MB of a budget of 4 MiB, and nothing bounded that.

**Cause.** A search remembers each group that it meets, and stops once it has found enough. A task [leaves what was hidden at its start](../../docs/internals/moves.md#move-tasks), so those groups never counted as found.

**Fix.** Past 128 waiting groups, a task's search passes such a message only while its tenant has plenty (`GroupOrder.mayPass`). The same queue takes 1.6 MB, and its workers get whole batches.

**What remains.** The task then stays `RUNNING` until workers have taken enough of those messages. It can be cancelled, and a new task takes them all. Before, it ended if the heap was large enough.

| Not taken | Why |
|---|---|
| Stop only once the share is spent | The tenant's workers would get one message at a time, and the task would take back whatever they freed. |
| Forget the groups that it has passed | A receive relies on every message before the search's place being in a known group. |
| Give the task a search of its own, which reads the tags before each batch for its groups | It needs no memory and would end the wait. But it is a second owner of the order within a group, and spans turns. It was not built. |

**Tests.** `QueueMemoryTest.moveTaskBehindManyGroupsOfOtherMessagesLeavesItsTenantItsMemory` failed before, with and without a delay that goes on. `thatTaskEndsThoughNobodyReceivesThem` is marked as a known bug.
