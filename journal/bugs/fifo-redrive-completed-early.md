# A FIFO move task completed with nothing moved

**Fixed.**

**Found by** an independent tester of dead letters and redrives, who looked at one dead letter with a receive and then began a redrive.

**Cause.** The task took an empty pick for the end, though visible messages stood behind one in flight.

**Fix.** It keeps running, and looks again twice a second.

**Test.** `FifoQueueTest.redriveWaitsForAGroupWhoseFirstMessageIsInFlight` fails on the code before. The tester's script and its control pass.

**Cost.** A task can run for as long as that lease, up to 12 hours. It can be cancelled.
