# An election held up every cut until a shard's rows were stored again

**Open.**

**Found by** a review. An election spoils the cut that is under way, and the next one waits for the new leader's upload. That was not timed on a deep shard.

**Cause.** Only a leader notes which pages have changed (`Tap.freezeIfLeader`).

**Fix.** None has been tried. Followers could note them too.

**Test.** `BackupFaultsTest.aNewLeaderBuildsOnTheRowsThatAreStored`, marked `@KnownBug`.
