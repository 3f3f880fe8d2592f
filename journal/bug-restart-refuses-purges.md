# After a restart, new purges of an often reused name are refused

**Open.** It is the cost of [a fix for lost messages](bug-purge-lock-out-by-wall-clocks.md), and we kept that fix.

**Found by** an independent tester of that fix. One name was deleted and created 132 times, and a node restarted. From its first deletion on, 7 of 7 new purges through it got `PurgeQueueInProgress`. Nothing was lost.
With no restart, 100 jobs each created and deleted their own queue for 275 s, and 6 and 16 of 100 new purges were then refused: two such names that share a row overflow it.

**Cause.** A row keeps 128 deletions of names, and remembers if it drops one that may be young. A node trusts no wall clock for that, so for 315 s after its start every deletion of the last 35 minutes may be young.

**Not built.** Room for all 700 deletions that a name can have in 35 minutes would make each write of that row five times as large. Stamping notes with the catalog's log time would need no wall clock, and is the likely fix.

**Test.** `LatePurgeTest.aRestartRefusesNoNewPurgeOfANameThatIsOftenReused` is expected to fail.
