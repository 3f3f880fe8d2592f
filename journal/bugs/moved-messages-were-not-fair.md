# A quiet group waited behind a backlog that was moved to its queue

**Fixed.**

**Found by** an independent test of fair queues. 5,000 messages of one group and one of another were redriven to a new queue, and the single one came last.

**Cause.** A queue begins its index of groups at the first message that has one. `Arrivals.prepare` looked only at topics' copies.

**Fix.** It looks at every arrival.

**Test.** `FairQueueTest.aQuietGroupPassesABacklogThatWasMovedHere` fails on 0.3.0. The case on real processes passes.
