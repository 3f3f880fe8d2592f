# A wide move task began with a burst

**Fixed.**

**Found by** an independent tester of dead letters and redrives: about 60 messages at once, at a rate of one a second.

**Cause.** Every part moved its first message at once.

**Fix.** Each part first pauses for its share of the time between its batches, by its index. Pausing all alike, as was suggested, would only have put the burst off.

**Test.** The cluster's `WideQueueTest.partsWithFewMessagesDoNotAllBeginAtOnce` failed before. The tester's script and its control pass.

**Cost.** None.
