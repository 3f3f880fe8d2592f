# A queue created after a loss took sends, but delivered nothing

**Fixed.** No release had it.

**Found by** an independent test of accepted losses. While another shard was down, a receive from a new queue on the recovered shard got 503.

**Cause.** [The wait for silent shards](loss-beside-an-outage.md) held the whole shard, though no undone move can concern a queue that is newer than the loss.

| Option | Verdict |
|---|---|
| Let through a queue of which the survivor has nothing | An old queue looks the same if the loss took its creation and all its arrivals. |
| Remember new queues in the leader's memory | The next leader would hold them again. |
| **Store the revision of the newest subject that the recovery visited** | Chosen, and the only one built. It visits every subject that either store or the catalog knows, so a later one is new. |

The first plan compared subjects. But a wide queue's parts differ in their high bits, so one old wide queue would have held every new queue.

**Cost.** One more number at the end of `Recovered`. 0.3.0 reads only the first three, so it needs no new version. If 0.3.0 wrote the record, every queue waits. So does one whose creation began before the recovery's pass had ended.

**Test.** `LossBesideAnOutageTest.queueThatIsCreatedAfterTheLossWaitsForNoOtherShard`, which failed before. It includes a change of leader.
