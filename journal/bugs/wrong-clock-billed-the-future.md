# One wrong clock billed hours that had not passed

**Fixed.**

**Found by** two testers (models), on 0.4.0. One clock was 20 hours ahead for 15 s. A tenant was billed 700 times its storage, and 40 of its 132 sends were filed under the next day.

**Cause.** A shard's leader billed the time between two readings by its own clock.

**Fix.** Calls go by [the date that most nodes have](../one-date-for-all-nodes.md). That still leaves a node which starts on a wrong clock beside a single peer. So storage goes by the earlier of the two middle clocks, and a shard's messages are never filed before the hour that it has reached.

Skipping the round while the clocks differ was the first idea. With an even number of nodes and 2 s of skew in the middle, nothing would ever be billed.

**Test.** `UsageMeterTest.oneWrongClockBillsNoOtherHour`.

**Left.** If most clocks jump ahead by under a day, that time is billed, as it looks just like a sleep of all machines. A node that starts on a wrong clock beside one peer files its own calls under its own hour.

**Cost.** None.
