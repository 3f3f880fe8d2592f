# One wrong clock billed hours that had not passed

**Fixed.**

**Found by** two testers (models), on 0.4.0. One clock was 20 hours ahead for 15 s. A tenant was billed 700 times its storage, and 40 of its 132 sends were filed under the next day.

**Cause.** A shard's leader billed the time between two readings by its own clock.

**Fix.** Usage goes by [the date that most nodes have](../one-date-for-all-nodes.md). A node that starts beside a single peer whose clock differs cannot know that date. It bills no shard until it does, which loses no message's count, since shards keep their own. Storage that comes and goes meanwhile is not billed.

**The first fix was wrong.** It billed by the earlier of the two middle clocks, so as never to wait. A second tester (a model) stopped one node beside a slow clock: all 80 sends were filed three days back, where 0.4.0 misfiled 40, and shards with no recent mark were billed 1,000 times their storage on the way forward again.
We had feared that a little skew between two middle clocks would stop billing for good. So a date now counts as sure if they are within a minute, or if it has stayed put since they were.

A third tester found that a lone node stopped billing once another had joined, and before that had started. The catalog's only voter now goes by its own clock.

**Test.** `UsageMeterTest.oneWrongClockBillsNoOtherHour`.

**Left.** If most clocks jump ahead by under a day, that time is billed, as it looks just like a sleep of all machines. A node that starts on a wrong clock beside one peer files its own calls under its own hour.

**Cost.** None.
