# Amid an upgrade, commands were answered by the last release

**Fixed.** It was never released.

**Found by** a tester (a model), on real processes of this build and of `641eee0c`.

**How it showed.** A command calls the first node that is ready, or else the last that answers. Amid a roll that can be a node of the last release.

| Command | What that node did |
|---|---|
| `shard accept-loss --from 3 --yes` | It ignored the member, kept node 2's replicas, and overwrote node 3's. |
| `upgrade finalize` | It was on its own newest version already, so the command exited with 0. Every † fix stayed off. |
| `status`, after node 3 died during node 1's first start on this build | It knows no unproven disks, and pointed at `accept-loss`. |
| `nodes vouch 1`, then | `InvalidAction`, three times of three. The shards stayed closed until node 3 was back. |

The last two were not by chance: no node is ready then, so the choice always fell on node 2. With node 2 upgraded before, both worked.

**Cause.** Nodes gate their own forms on the cluster's version, but nothing gated the command line's. We had taken it for a client, which needs no gate because a node refuses what it does not know. The last release does not.

| Option | Verdict |
|---|---|
| Check each answer: the version that was reached, the node that would be kept | It ends the wrong answers, but leaves `vouch` out of reach. It is a check for each command. |
| Call the node that `vouch` names | It mends one command of four. |
| Send every command to an upgraded node | Each would pay for a survey, which waits for dead nodes. `accept-loss` must sometimes be put to the one node that has the catalog. |
| **Those four ask for the status first, and then call an upgraded node** | Chosen: `UpgradedNodes`. With none up they fail, but for `status`. |

**Cost.** One more survey for three rare commands, and for `status` while releases are mixed. This build's command no longer finalizes a cluster of the last release.

**Test.** `LastReleaseTest`. Its three stories failed before.

## `migrate` as root

With a umask of 077 it left an identity that only root could read, in another user's data. It now refuses to run as root there. To refuse every other user would break containers that share a group.
`MigrateTest.rootLeavesAnotherUsersDataAlone` failed before.
