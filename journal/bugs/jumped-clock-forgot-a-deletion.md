# After a jump of one node's clock, a retried deletion took the next queue

**Fixed,** at the price of two refusals that are open.

**Found by** the simulator: seed 2332 on `342fae93`.

**How it showed.** The retry of a `DeleteQueue` under a unique ID, 5 s after the first attempt, deleted the queue that had been created since.

**Cause.** Whoever writes a row of notes drops those that are 30 minutes old by its own wall clock. Two nodes' clocks were two days apart. A real node with such a clock refuses most signatures, but it can still write for a client with the same error, or when it deletes a removed tenant's queues.

**First fix.** A row keeps its calls' notes while its last write may be of the last five minutes, by the monotonic clock. A row that is written more often moves them to a page when it is full, as before.

**Test.** `RetriedChangeTest.aClockThatHasJumpedMakesNoRetriedDeleteANewOne`.

## What that missed

**Found by** an independent test of that fix, on real processes with a shifted `CLOCK_REALTIME`. 0.3.0 has both.

- The note of a *deletion* was still dropped by the writer's clock. A retried purge then took the next queue's messages, in 11 of 30 queues.
- The leader removed a page by the lesser of its clock and the newest date in any note, and one note from a jumped node moved both. A retried deletion took 17 of 30 new queues.

Reading found more. A call's note was safe for 5 of its 30 minutes. A note that a slow clock had dated was old at once. Readers passed over a deletion by their own clocks, for purges, late receives, refused sends and the 3 s that a name stays free. A deletion that a fast clock had dated locked out purges with no ID until that date.

**Fix.** One rule: a note is as old as the node has known its revision, by the monotonic clock. Dates give no age any more, and no form in the catalog has changed.
By itself that would keep notes for ever on nodes that restart every 20 minutes, until changes were refused. So from version 8 each node saves its ages once a minute.

**A slip.** The saved ages first landed under the same key as the mark of a whole copy, which had been added meanwhile, so a node with that mark could not start. `MembershipTest` and `QueueModelTest` showed it, and 384acc68 gave them their own.

**Not built.** Trusting the wall clock for notes from before a start: a reboot is when clocks are most often wrong. Stamping notes with the log's time: it needs a new form of rows and pages, so it would protect nothing until the upgrade is finalized.

**Cost.** A node's downtime does not count, nor up to 90 s before it. A row that is written at least every 30 minutes keeps its calls until they fill a page.
A node with no saved ages (a new one, or any before finalizing) counts every note from its start. For 60 or 315 s it refuses a purge with no ID of a name whose deletion is still noted, and for 35 minutes its purges ask that queue's shard.

**The fix refused deletions,** as an independent test of it found on nodes of 256 MB whose catalog was full. Old calls that stayed in rows were still charged: steady calls were refused from minute 90, and day-old ones again after an upgrade.
A row's calls are now charged by their dates, which can drop nothing. `FloodOfChangesTest.oldCallsThatStayInTheirRowsTakeNoRoom` failed before.

That test also met the cost above, and a node that was stopped during a deletion, which counts it from its return. Both stay, as known issues: only a wall clock could tell such a node the age, and to trust one was the loss. Asking a peer for its ages would do, and was not built.

**What remains,** by reading. A node of 0.3.0 drops notes by its own clock while it runs. Two checks compare dates, though they drop no note: `Deletion.follows` and whether `SendTraces` asks a queue that has changed.

**Tests.** `JumpedClockTest` and `FloodOfChangesTest.roomComesBackThoughNoNodeRunsForHalfAnHour`.
