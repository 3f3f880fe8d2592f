# A listed dead letter was called gone

**Fixed.**

**Found by** an independent tester of dead letters and redrives, by creating a dead-letter queue again just as its shard lost its majority.

**Cause.** The move arrived before the queue was configured. So the profile did not note where arrivals begin, and a read by ID did not search them.

**Fix.** A subject that is neither configured nor sealed answers `Retry`, and the move waits.

**Test.** `MoveTargetsTest.deadLetterWaitsForItsQueueToBeConfiguredAndIsThenFoundByItsId` fails on the code before. The tester's script and its control pass.

**Cost.** The dead letter stays in flight in its source until the target is configured.
