# Witnesses passed a node's former disk

**Fixed** before any release had it.

**Found by** a tester (a model), from reading, and shown on seven real nodes. Node 2 started with its volume not mounted, and was rebuilt on the bare mount point. Node 3's disk had stalled, and it was killed.
Nodes 1 and 2 acknowledged ten sends. Then node 1 died, and node 2 rebooted, which mounted the volume. Four witnesses vouched for it, and nodes 2 and 3 served without the ten.

**Cause.** [The proof](../proving-a-disk-current.md#what-witnesses-must-know) assumed that a witness which has heard of more refutes the disk in its greeting. For a run on another disk, [a greeting doubts only the groups that its sender shares](volumes-brought-back.md), and most witnesses share none.
They kept each node's last eight watches, and so still remembered the volume's. That left node 3 as the only check, and it had not saved what it saw.

**Fix.** Each call names the watch on the caller's disk. A witness that hears of a new watch forgets all others but that one. So it keeps two at most, and the limit of eight is gone.

| Not taken | Why |
|---|---|
| No proof by witnesses once any greeting names a forgotten run | Peers repeat that sighting for four more runs, long after the disk was made good. To tell an old one from a new one takes the wall clock. |
| Keep only the newest watch | After a reboot the first call names a new one, and asks about the old. |

**Cost.** A volume that returns after a run without it gets no help from witnesses. Its shards wait for all their voters.

**Test.** `RebootTest.norForAFormerDiskOnceTheNodeHasRunOnAnother`, which failed without the fix.
