# A receive was empty while a message waited

**Fixed for reservations of up to a second,** and **a limit** beyond. As a poll's time ends, a claim that will commit looks like one that will fail. In the first history the empty answer is right, and a delivery would give the job to two workers.

**Found by** the fault harness, 16 times in its recordings. Its rule was then dropped, and [the cases were not traced](../widening-the-recorded-workload.md).

**Cause.** A receive reserves messages before it reads and claims them, and others passed them by. If it then failed or was abandoned, nobody got them. That this explains the 16 cases is still an inference.

**Fix.** A receive that finds only reserved messages stays up to a second past its wait, to see whether the other takes them.

**Test.** `ColdReadRacesTest.receiveIsNotEmptyBecauseAnAbandonedOneHadPickedTheMessage` fails on the code before. The harness's rule is back, as `EmptyReceiveCheck`, since [the rest was fixed](empty-while-in-doubt.md).

**Cost.** Such an empty answer waits for the other call's commit, or the whole second beside a message that cannot be read.

**What is left.** After that second the answer is still empty, which SQS allows and no promise forbids. An error instead would fail every poll of a queue that has one unreadable message.
Nor can the message be given: either its body cannot be read, or another call's claim is in the log, and a second would give one job to two workers. Waiting for that to end has no bound, and a poll's wait has.
