# Shards stayed closed after their volumes came back

**Fixed.**

**Found by** an independent tester of the operator's tools. Two of four nodes started with their volumes not mounted. With both volumes back, whole, the shards that they shared stayed closed.

**Cause.** The empty runs were rebuilt in their other groups, and peers noted those runs. The returning disks knew nothing of them, and a doubt covered the whole node.

**Fix.** A greeting carries the run's loss mark. For a run that has one, each peer notes the groups in which it could have been trusted: those in which the peer has followed a leader, or has itself
vouched for it or counted it. A vouch needs every voter's answer, so every voter notes it. A disk with another mark doubts only those groups.

| Not taken | Why |
|---|---|
| A flag to start on an empty directory | The released manual replaces a disk without one. |
| An empty node is trusted nowhere while one of its groups is closed | One closed shard would keep many others at two replicas. |
| Only the leader that vouched notes the group | With that leader down, the other voter could not show the rollback. |

**Tests.** `ReturningDiskTest`. Its second story guards the other side: a group in which both empty runs had been trusted stays closed.

**Cost.** A longer greeting, and more in group -1, both part of format 3 and protocol 5.
