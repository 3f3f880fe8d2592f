# A flood of changes let a retried purge empty the name's next queue

**Fixed.** It lost messages.

**Found by** an independent tester of our fixes. After 75,000 `TagQueue` calls, 33 of 40 retried purges emptied queues that had been created again.
Another did it with 4,260 deletions, since all notes of one name share a row: 10 of 150 retried purges and 10 of 150 retried deletions destroyed new queues.

**Cause.** A purge finds the deleted queue through a note under its name. A full row dropped that like any other note.

**First fix.** For 315 s its account's other notes went first, as long as such notes were no more than half of their row. That left 32,000 deletions, or 33 of one name.

**Fix.** Deleted names have their own 128 places in a row, which one name cannot fill in 315 s. A row that must still drop a young one notes that it has, and for which account.
A purge of a young queue of that account and row is then taken for one that may have been meant for a deleted queue.

**Wrong guess.** That the only alternative to forgetting was to refuse deletions. And our first form of this kept the shared 64 places: a test suite that reuses one name every 4 s would have had its purges refused.

**Tests.** `LatePurgeTest.aFloodOfDeletionsHidesNoPurgeOfADeletedQueueAndHoldsUpNoneOfAnOlderQueue` fails without the doubt. `FullNoteRowTest` has the rows.

**What that missed.** We found by reading that equal calls with no invocation ID share a hash too, and leave a note each second. After about a minute their row had forgotten its account's other calls, deletions among them.
Now, once more than eight notes have one hash and outcome, the oldest of those goes first. So in a full row such a call keeps only its last eight.
`FullNoteRowTest.aChangeThatIsRepeatedWithNoIdPushesOutNoOtherCall` and `refusedRepeatsDoNotPushOutTheAttemptThatFoundItsQueue` failed before. It was not shown on real processes.

**What remains.** A deletion of over 315 s ago can be dropped with no trace. That matters only to [a request that is held as long](held-past-its-key.md).

**Cost.** In such a flood, new purges of the flooding account's young queues get `PurgeQueueInProgress`, and of anybody's in a row that two accounts have flooded. Full rows take some 6 MB more. Storage format 5.
