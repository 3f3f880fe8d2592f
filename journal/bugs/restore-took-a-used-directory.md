# A restore took a finished directory for an interrupted one

**Fixed.**

**Found by** a tester (a model), on real processes of 0.4.0, with no fault. Into the `--dir` of an earlier drill, a real restore sealed the live site and handed out the drill's nodes: 0 of 110 messages. Into that of an earlier restore it gave that one's cut. A second drill said "Restored" of a broken backup, and read nothing.

**Cause.** The note that lets a restore resume stayed for good, named only a cut, and did not tell `--rehearse` from `--old-keys`.

**Fix.** The note names the manner and the hosts. A restore resumes only while it is still [the last thing that happened to the backup](../linking-chains.md#telling-a-second-restore-from-a-repeat), and a rehearsal only while it has a node left to fill.

**Test.** `SiteBackupTest.aSecondStartKeepsTheOptionsAndNoDrillOrOldMasterKeysPassForTodays`.

**Cost.** A directory that 0.4.0 began must be finished by 0.4.0, or begun anew.
