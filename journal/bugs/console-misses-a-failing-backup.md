# The console hides a failing backup, and misreports a rebuild

**Open,** with no test. No fix was tried.

**Found by** a tester (a model), on unchanged processes of 0.4.0, in Chromium.

**How it shows.** The cluster's page stays green for a minute after the backup has begun to fail, and then gives no cause. A rebuild's banner says that the node waits for peers while it is fetching from them.

**Cause** of the first. `Status` has `backupProblem` and the backup's age, and `cluster.js` reads neither.
