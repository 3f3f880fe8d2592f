# A refused purge of a wide queue took newer messages

**Fixed.** It lost messages.

**Found by** an independent tester of [our fix for half-done purges](half-done-purge.md): after a pause of two nodes in five, the AWS CLI's second purge got 403, and took 30 of 50 messages.

**Cause.** A refused purge finished the earlier one in the other parts, if the first part's log time said that they still knew its key. That time stops in an outage. Parts that ran on had forgotten the key, and purged anew.

**Fix.** Before a wide purge with no unique ID is answered, the first part notes that it is whole. A refused purge finishes only one that has no such note, and so never had an answer.
The note is a barred key, so no format changes.

**The same mistake.** In the lock-out's last 15 s a retry finished nothing, yet got the 403 that says that the purge has had its effect. Without a note it now gets 503.

**Tests.** `LatePurgeTest.aPurgeThatIsRefusedAfterItsFirstPartHadAnOutageTakesNothing` and `aRetryAtTheEndOfTheLockOutIsNotToldThatAHalfDonePurgeHasHadItsEffect` failed before.

**Cost.** Such a purge takes one more commit and one more dedup key. In return, the refusal after a whole purge needs only the first part.
