# A disk that came back was trusted by a follower that had helped to replace it

**Fixed.** A machine that is restored with its memory has [its own page](restored-with-memory.md).

**Found by** an independent review of [the fix for returning volumes](volumes-brought-back.md), by reading. We then showed both on simulated nodes.

**Cause.** A follower witnessed only the runs that it had met. Cut off from a node that ran on an empty disk, it still confirmed the round by which the leader vouched for that run.
When the old disk came back and the leader was down, the two elected a leader without five acknowledged entries.

**Fix.** A heartbeat names the run of each suspect. Whoever confirms the round has noted it, and the group.

**The restored machine.** A sighting of the current run was never compared with anything. One beyond what the run has promised now makes all its replicas suspect, once.
Such a machine holds no roll call, so it can still vote before it is greeted, or write past the sighted address and so hide the loss.
To tell its two futures apart, a stamp would need a mark that is drawn anew after each pause. That was not built. No simulated process can go back in time, so the test only gives the peer a later stamp, and no real machine was tried.

**Tests.** Two stories of `ReturningDiskTest`, which failed on every seed before. Its last test is expected to fail.

**Cost.** A byte more in each heartbeat, and about 25 for each suspect.
