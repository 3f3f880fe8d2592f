# Each form names its version

A writer asks `atLeast(V7)` or `atLeast(V8)`, and never whether the version is current. This build serves on 6, 7 or 8.

**The problem.** Some 40 places asked `isCurrent()`. With a version 8, a cluster of 0.3.0 would have stored plain text and refused topics from its first upgraded node until it was finalized. A review found that by reading.
A greeting also raised a node to its build's newest version, so a new node with an empty disk would have finalized such a cluster by joining it. It now takes the version that it is greeted with.

**Not taken.** Dropping version 6 and its code. A cluster of 0.3.0 that was never finalized is still on 6, and so is every empty disk of that release, and both must roll.

**Tests.** `UpgradeTest.noRestartJoinOrEmptyDiskFinalizes` runs on both versions. Seeds from 7,000,000 begin on 7. `rolling-upgrade` now starts from 0.3.0, so no test has a real 0.2.0 beside this build.
