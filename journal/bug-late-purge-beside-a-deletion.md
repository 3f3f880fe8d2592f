# A purge's late first attempt empties the name's next queue

**Open. It loses messages.** No fix was tried yet.

**Found by** an independent tester, in a recorded run with attempts that were held back, and then by a script: 30 of 30 acknowledged sends, in 4 of 4 runs.
The network held boto3's first attempt for 3.5 s. Its retry succeeded, and the queue was deleted within 2 s of the first attempt, and created again.

**Cause.** `QueueActions.mayHaveMetFormerQueue` allows a second of slack between the signed time and the deletion. Within that it asks the deleted queue only about calls that may be repeats, and a numbered first attempt is none.
Asking about every call with an ID should close it.

**Test.** `RetriesTest.aFirstAttemptFromTheSecondOfADeletionSparesTheNextQueue` is expected to fail.
