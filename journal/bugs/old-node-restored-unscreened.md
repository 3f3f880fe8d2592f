# A restore through a node of 0.3.0 revived a grant

**Fixed.**

**Found by** an independent test of restores, on real processes.

**How it showed.** Amid an upgrade, the command said "shared with no other tenant", and a former partner read new messages.

**Cause.** Nodes screen a backup, and the command never checked that its node could.

**Fix.** The command sends each page under a name that 0.3.0 does not know, and explains the refusal. Checking the rehearsal's answer would not do: a later call can reach another node.

**Test.** `RestoredGrantsTest.aNodeOfTheLastReleaseIsGivenNothingToRestore`.

**Cost.** Amid an upgrade a restore can be refused. The command does not look for a newer node.
