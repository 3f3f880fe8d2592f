# A refused purge of a wide queue took newer messages

**Open.** No fix has been tried yet.

**Found by** an independent tester of [our fix for half-done purges](bug-half-done-purge.md): after a pause of two nodes in five, the AWS CLI's second purge got 403, and took 30 of 50 messages.

**Cause.** A refused purge finishes the earlier one in the other parts, if the first part's log time says that they still know its key. That time stops in an outage. Parts that ran on have forgotten the key, and purge anew.

**A fix to try.** Record in the first part that a purge is complete, and finish only those that are not.

**Test.** `LatePurgeTest.aPurgeThatIsRefusedAfterItsFirstPartHadAnOutageTakesNothing`, a known bug.
