# After a restart, new purges of an often reused name are refused

**Fixed** in 0.3.0, where [a name takes only a few notes](../a-retry-undoes-nothing.md#purges). The rest of this page is of 0.2.0, where it was the cost of [a fix for lost messages](purge-lock-out-by-wall-clocks.md).

**Found by** an independent tester of that fix. One name was deleted and created 132 times, and a node restarted. From its first deletion on, 7 of 7 new purges through it got `PurgeQueueInProgress`. Nothing was lost.
With no restart, 100 jobs each created and deleted their own queue for 275 s, and 6 and 16 of 100 new purges were then refused: two such names that share a row overflow it.

**Cause.** A row keeps 128 deletions of names, and remembers if it drops one that may be young. A node trusts no wall clock for that, so for 315 s after its start every deletion of the last 35 minutes may be young.

**Fix.** The row is a clock itself. A name stays free for 3 s after each deletion, so one that 110 more of its name have followed is over 315 s old, and is dropped with no doubt.

**What remains.** A row in which no name has that many. After a restart, 19 deletions of other names in 35 minutes are enough, which takes some 19,000 in the cluster or a second reused name. Two busy names need no restart.

**Not built.** Room for all 700 deletions that a name can have in 35 minutes would make each write of that row five times as large. Stamping notes with the catalog's log time would change the format, and end only the cases that need a restart.

**Tests.** `LatePurgeTest.aRestartRefusesNoNewPurgeOfANameThatIsOftenReused` and `FullNoteRowTest.aDeletionThatSeemsYoungIsOldIfItsNameHasHadTooManySince` failed before. `aNameIsDeletedNoMoreOftenThanItsRowOfNotesAssumes` holds the 3 s.
`twoNamesThatAreOftenReusedRefuseNoNewPurge` failed until 0.3.0. On three real processes, after 132 deletions and a restart, 7 of 7 new purges succeeded and 6 of 6 held ones were refused.

**Cost.** None.
