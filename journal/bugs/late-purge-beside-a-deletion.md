# A purge's late first attempt emptied the name's next queue

**Fixed.** It lost messages.

**Found by** an independent tester, in a recorded run with attempts that were held back, and then by a script: 30 of 30 acknowledged sends, in 4 of 4 runs.
The network held boto3's first attempt for 3.5 s. Its retry succeeded, and the queue was deleted within 2 s of the first attempt, and created again.

**Cause.** `QueueActions.mayHaveMetFormerQueue` allows a second of slack between the signed time and the deletion. Within that it asked the deleted queue only about calls that may be repeats, and a numbered first attempt is none.

**Fix.** It asks about every call with an ID. For those, no client's clock now decides that a purge may go ahead.

**Test.** `RetriedPurgeTest.aFirstAttemptFromTheSecondOfADeletionSparesTheNextQueue` failed before. Its first form failed for the wrong reason: its fake catalog knew of no former purge, so no fix could have passed it.

**Cost.** For 315 s after a deletion, every purge of that name takes one more commit, and gets 503 while the deleted queue's shard is down.
If that shard's loss was accepted, it cannot say, and the purge is refused for that long.
