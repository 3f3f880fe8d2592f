# Eight repeated calls with no ID let a retried deletion take a new queue

**Fixed.** It could lose messages.

**Found by** reading [an earlier fix](busy-tenant-forgot-a-deletion.md), and then shown in simulation. It was not shown on real processes, where the calls must fall into one of 1,024 rows by chance.

**How it showed.** Eight different changes of one account were each repeated once a second. Within ten seconds their row had dropped the note of a `DeleteQueue`, whose retry then deleted the name's next queue.

**Cause.** Only a call with more than eight notes gave way to others, and eight times eight is a whole row. A row of creations has 16 places, so two calls were enough there.

**Fix.** Once repeats take over half of a row, the call with the most notes loses its oldest, however few it has. That holds for both kinds of row.

**Rejected.** Always dropping a repeat first. A call that was made twice would lose a young note while notes of half an hour ago stayed. `aCallWithAFewNotesKeepsThemWhileOlderCallsCanGo` holds that side.

**Tests.** `RetriedChangeTest.aFewChangesThatAreRepeatedWithNoIdMakeNoRetriedDeleteANewOne` and `FullNoteRowTest.manyChangesThatAreRepeatedWithNoIdLeaveHalfTheRowToDifferentCalls` failed before.

**Cost.** In such a row a repeated call keeps fewer than eight notes, so a proxy that holds one of its requests for about a minute gets past them a few seconds sooner. Different calls are sure of only half the row.
