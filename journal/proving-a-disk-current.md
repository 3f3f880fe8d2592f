# Proving that a disk is current

**Decision.** A starting disk counts only once something outside it shows that it is current: a mark in the machine's memory, or every other voter. In 0.4.0 most of its witnesses could too, as described below. That [was taken out](witnesses-only-refute.md).
Otherwise its shards wait for their absent nodes, or for `tideq nodes vouch`. This reverses [an earlier decision](strict-roll-call.md). [Consensus](../docs/internals/lost-data.md#proving-a-disk-current) has the rules.

**The problem.** Node 3 lags, nodes 1 and 2 acknowledge ten sends, node 1 goes down, and node 2's volume goes back to a snapshot. Nodes 2 and 3 then served without the sends, in three real runs of three.
We had called that a limit, since the two have the same disks and messages as after a crash. That overlooked what else they have: the kernel's memory, and nodes that hold no replica of the shard.

## What each rule buys

Each row adds to the one above. All are simulated, in `OrdinaryReturnsTest`, `OldDiskTest` and `RebootTest`.

| Rule | Old disk, its witness away | Crash beside a dead node | Reboot of all | Reboot beside a lost zone, nine nodes | The same, three nodes |
|---|---|---|---|---|---|
| Trust unless a peer objects | Sends lost | Serves | Serves | Serves | Serves |
| Every other voter must join | Waits | Waits | Serves | Waits | Waits |
| Or the mark | Waits | Serves | Serves | Waits | Waits |
| Or most witnesses | Waits, [but for a few seconds](#what-remains) | Serves | Serves | Serves | **Waits** |

The last cell is the price. There the two nodes really cannot tell a reboot from a snapshot.

**Not the last leader.** The earlier entry's table shows it as a safe voucher. If it was the node that was cut off, it vouches for the old disk: 20 of 20 seeds lost writes. `OldDiskTest.nodeThatWasCutOffElectsNobodyWithIt` keeps that story.

## The mark

It is three numbers in a mapped file: a run, the log address that the run has promised, and the last run that began. It is written where the stamp for peers is raised, before any acknowledgement. That is two stores a sync, and no system call.
A fourth number, stored each second, [carries the cluster's time](bugs/restart-hid-a-restored-machine.md) to the next process.

| Choice | Why |
|---|---|
| `/dev/shm`, not `/run` | Any user may write it. It outlasts a restart under systemd and of a pod's container, with no change to the unit or the manifests. |
| Named by the node's ID, secret, user and directory | Not by anything in the data. Otherwise a run on a bare mount point would get a mark of its own, and the returning volume would still match its old one. |
| It must be of the disk's *last* run | The prototype asked only that the disk reach it. A volume that ran elsewhere, went back and returned would have passed. |
| The third number | With that rule, a run that died before its first promise looked like a run elsewhere. |
| A disk behind its mark is a copy, and not lost | A whole cluster that is put back to snapshots must start unaided. As lost, all three would need `accept-loss`. No witness may vouch for such a disk. |
| `format` leaves a mark | An image of a freshly formatted disk is an old disk too, so a disk with no runs is not exempt. |
| The doubt is that of a copy | It needs no new stored form, so a node can still go back to format 8. Runs of that release left no mark, so each first start in a roll counts as a reboot, beside two peers that are up. |

## What witnesses must know

The first idea was that a majority which ran throughout, and has seen no more than the disk holds, is enough. It is not, for three reasons.

1. **Most nodes have seen nothing.** Stamps ride on frames, and an idle node talks to four others. So a node must *tell* its witnesses: it calls them each second in which it has promised more.
2. **"Throughout" needs a beginning.** A witness that was down while the pair wrote has an old sighting, and no way to know. So the calls name a random *watch*, which a witness keeps in memory alone, and drops if its own clock leaps.
   One that remembers the watch has been listening since a moment at which it knew the node's stamp.
3. **The pair may have been cut off from them.** It must go on serving, so no lease can stop it. But it can note that: once most witnesses are 3 s behind, the node erases the watch from its disk.

So take a snapshot that lacks a promise. If most witnesses heard of that promise, one of them is in any majority, and its greeting refutes the disk before its answer is read. If the snapshot is from over 3 s after a promise that they never heard of, it has no watch.
A greeting says less about a run on another disk, so [a witness forgets the watch of a disk that its node has left](bugs/witnesses-passed-a-former-disk.md).

A proof returns a replica to where a crash would have left it. It holds a roll call, and a peer that has seen more can still make it lost. The same holds for an operator's word, which is [refused for a disk that was behind its mark](bugs/vouched-for-a-known-old-disk.md).

| Not taken | Why |
|---|---|
| Promise nothing until most witnesses know | It is exact, but puts five more nodes and a round trip into each commit, and closes a sound shard that is cut off from the rest. |
| A majority of the whole cluster | That is a million calls a second at 1,000 nodes. Eight witnesses, spread over the zones, are the whole cluster up to nine nodes, and five outlast any zone. |
| Call every second, busy or idle | Built first. An idle node of 60 then talked to 16 others, where `ScaleTest` allows four. Now it calls once a minute, so that a restarted witness keeps watch again. That test's window is shorter than a minute, and does not see it. |
| Count a disk once both peers have greeted it | A peer that has restarted may have lost its last second of sightings. |

A majority counts the node itself, which has no say. So a reboot beside a lost zone needs no operator on nine nodes or more, and does on three or six.

## A machine that is restored with its memory

Its mark goes back with it. Only a peer's clock can tell, so a leap of over 10 s counts as a reboot. A machine that was only suspended usually finds the frames that waited for it, catches up in small steps, and pays nothing.
A restored one may still name its old watch to a witness that has restarted since. So a call carries the cluster's time, and a late one begins no watch.

## What remains

| An old disk still passes if | The history that looks the same |
|---|---|
| Its machine rebooted, the snapshot is from between the last write that most witnesses heard of and about 4 s after the next, and each peer that knows is away. So the node died within a second of the first write that the disk lacks, or was cut off with its partner. | The node died at the moment of the snapshot. |
| It was restored with its memory, and no peer's clock shows a leap. | It was cut off beside a dead peer. |
| The node ran where it left no mark here (another machine, user or directory), and returns with the disk as it left, with no reboot between. | It was stopped all that time. |
| The disk is not old, but two nodes that were named as gone start again, and neither has rebooted or most of their witnesses are up and have not heard of the loss. | They crashed beside a dead node. |
| An operator vouches for it, or has set `diskNeverGoesBack`. | |

A tester (a model) showed the first row on five real nodes. The snapshot was of an idle node, 3 s before a cut and 18 s before the first of ten lost sends, and could have been any older.
Witnesses that were only paused, for 25 to 110 s, found the calls in their sockets, and the disk was refuted.

In each case a peer that has the sends [keeps and reports them](bugs/committed-entries-dropped-silently.md).

## Wrong guesses

- **"A reboot of all only goes through the rule for copies, which exists."** A leader vouched on its ticks, and its log time ran meanwhile. So each reboot took up to 263 ms from every lease, where `LogTimeTest` allows 100. A leader that can commit nothing yet now vouches as the answers come.
- **"The old tests of rollbacks still test the greeting."** The mark caught every disk first, so they would have passed without it. They now run with `diskNeverGoesBack`, under which only a peer can tell.
