# A long delay was late by a whole outage once a paused follower returned

**Fixed,** from version 8.

**Found by** an independent test of long delays. A node was paused, a message was sent, and a second node was down for 20 s. The message was still on time, until the paused node returned.

**Cause.** Each replica reports how much time has passed since an entry that it applied. The paused one reported from before its pause. Outages that overlapped became one, which began at the earliest
start. A message gains only by outages that begin after it, so it lost the one that had already been placed rightly.

**Fix.** Outages are not merged. A wider report adds only what those inside it lack. A narrower one takes its time from the wider ones that hold it, so the order of reports does not matter.

**Not taken.** Adding only the remainder. That fails if the paused follower reports first, for the survivor then has nothing to add.

**A trap.** The stream's index keeps lower bounds of due times, so no reading of the clock may fall. What an outage gives up therefore goes to an entry at time 0.

**Tests.** `SleepClockTest.aMessageThatWasSentWhileAFollowerWasAwayGainsAllOfALaterOutage` fails in both orders with the old command. The two random tests that the clock never runs ahead now mix both commands.

**Cost.** A new kind of command. The old one stays, for logs of version 7.
