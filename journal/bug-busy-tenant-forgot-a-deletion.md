# A flood of changes let a retried purge empty the name's next queue

**Fixed in part.** It is open past about 32,000 deletions in five minutes. It loses messages.

**Found by** an independent tester of our fixes. After 75,000 `TagQueue` calls, 33 of 40 retried purges emptied queues that had been created again.

**Cause.** A purge finds the deleted queue through a note under its name. A full row dropped that like any other note.

**Fix.** For 315 s its account's other notes go first, as long as such notes are no more than half of their row.

**Test.** `FullNoteRowTest.aFloodOfChangesPushesOutNoDeletedNameWhileAPurgeMayBeRetried` fails with the old order.

**What remains.** Beyond that many deletions, or with about 64 accounts in one row, the oldest still goes. The rows have a fixed size, so the alternative is to refuse deletions. `aFloodOfDeletionsPushesOutNoDeletedNameWhileAPurgeMayBeRetried` is expected to fail.

**Cost.** In such a flood, other changes are remembered for up to half as long.
