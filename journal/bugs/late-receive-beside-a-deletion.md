# A receive's late first attempt claimed from the name's next queue

**Fixed.** Nothing was lost: the messages stayed hidden for a timeout, and their receive counts rose.

**Found by** an independent tester, in a recorded run with attempts that were held back, and no other fault.

**Cause.** A shard keeps [the order of a receive's attempts](late-receive-claimed-for-nobody.md) by queue. The retry had gone to the queue that was then deleted, so the new one's shard knew of none.

**Fix.** As [a purge](late-purge-beside-a-deletion.md) does, a receive whose attempts have an order first asks the shards of the name's deleted queues. `FindClaim` is now refused if a later attempt was seen.
We did not go by the signed time, which would have spared most calls the question, since it rests on the client's clock.

**Tests.** `LateReceiveTest` failed before. `ReceiveOrderTest.aDeletedQueueTellsWhichReceivesWereRetriedAndIsNotNeededOnceItsShardIsDown` has the shard's side.

**What remains.** If the deleted queue's shard is down, a late attempt is the same bytes as a new call, which a healthy shard must serve. The order is kept only in memory, and only the name's last eight queues are asked.
To ask all would cost each receive up to 105 calls. `aQueueThatWasDeletedNineTimesAgoTellsWhichReceivesWereRetried` is expected to fail.

**Cost.** For 315 s after a deletion, such a receive takes one more round trip, or up to a second until the former shard is known to be silent.
