# `join` put back an old cluster file, and so destroyed the only admin key

**Fixed.**

**Found by** an independent tester of the operator's tools. `join` waited at its question about a new zone while `admin-key rotate` ran in another terminal. Both exited with 0, and no file held the new key.

**Cause.** `join` and `dev` wrote back the file as they had read it at their start, and no command took a lock. The search found a second way to the same end: of two rotations at once, one could store its key just as the other let that key expire.

**Fix.** Every change is made under `ClusterFileLock`, on the file as it then is. A rotation holds the lock from its first call to its last.

**Test.** `CommandLineTest.joinsAndRotationsThatOverlapAllStayInTheClusterFile`. It failed before, on the two rotations.

**Cost.** An empty `cluster.json.lock` beside the file.
