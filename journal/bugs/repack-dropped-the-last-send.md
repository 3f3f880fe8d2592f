# A repack dropped a live message, and `verify` called the cuts whole

**Fixed.**

**Found by** a tester (a model), on real processes of 0.4.0, with no fault. A queue with a backlog was purged, and its neighbour got one send. From then on `backup restore` sealed the old site and stopped with "the cut lacks 1 bodies", while `backup verify` said "is whole".

**Cause.** A repack took the messages from *before* the previous cut's last millisecond, and left that millisecond to the later runs. Those take only rows that change. A send that was its shard's last entry at a cut, in a row that then rested, was in neither.
Nothing would have noticed any such mistake: no upload was compared with its index, `verify` only opened objects, and a restore first looked at bodies after it had sealed.

**Fix.** The repack takes that millisecond too. [The kind](../showing-a-cut-whole.md) has four parts: uploads are audited, runs of 0.4.0 are repacked, one reader serves `verify` and the restore, and a restore reads before it seals.

**Why the simulator missed it.** It restores every cut, but only under its storm. There a row with a new message nearly always changes again before the next cut, and the sweep that each cut orders makes a release the last entry. When the clients do rest, no more cuts were restored until the queues had been drained, which takes the gap away.
Each seed with a backup now also has `QuietShard`: a call or two between cuts, and a restore while its messages wait. With the bug, 2 of the first 20 such seeds fail.

**Tests.** `WholeCutsTest`, whose first test fails on 0.4.0's code, and `SiteBackupTest.aDamagedObjectIsNamedAndTheRestoreResumesOnceItIsBack`. The planted bug is `repack-drops-last-send`.

**Cost.** A restore reads its cut once more. After the upgrade each live body is uploaded once more.
