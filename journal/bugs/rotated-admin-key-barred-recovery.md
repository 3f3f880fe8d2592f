# After a rotation of the admin key, a loss could not be accepted

**Fixed.**

**Found by** an independent test of the operator's tools. One node was down during `admin-key rotate`, and the other two then lost their disks. `status` and `accept-loss` got 503 for good.

**Cause.** The survivor lacked the new key, and could ask no majority about it. The command had overwritten the only key that it knew.

**Fix.** The cluster file keeps the last four keys. If it has any, a command first tries the newest on `NodeInfo`, which needs no majority, and then the earlier ones. To try them on the real call could repeat a change whose 503 had another cause.

**Test.** `RotationTest.aLossIsAcceptedThoughItsSurvivorMissedTheAdminKeysRotation`, which failed before.

**Cost.** One more call before each admin call, once the key has been rotated. `cluster.json` has a new member, `formerAdmins`, which 0.3.0 ignores, and drops if it rewrites the file. A rotation made by 0.3.0 has kept no key.
