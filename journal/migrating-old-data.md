# Old data is migrated on command, to no version at all

**Decision.** This build writes only formats 8 and 9. `tideq migrate` marks older data as having *no version*, which is the state of an empty disk. Such a node raises nobody, and keeps away from the last release until that is finalized. Old work is finished by the running cluster, in `legacy` packages, and `status` says what is left.

## The problem

Serving beside 0.2.0 and 0.3.0 took 73 gates, and the modes behind them had losses and wrong answers of their own: merged sends, moves that a loss doubled, and nodes that a paused witness stopped.
Removing the gates was easy. The trouble is that a version [spreads by greeting](rolling-upgrades.md), and `641eee0c`, which we cannot change, takes any higher number that it hears.
It also greets alike from an empty disk and from a cluster that still runs as version 6. The first must be told "8", and the second never.

## What mark does migrated data get?

Only the first and last rows were built. The rest were turned down by reading.

| Option | Verdict |
|---|---|
| 8, at every start | The first patch did that, for empty disks too. One replaced node then finalizes a running cluster that nobody meant to finalize. |
| 8, on command | One node that is migrated and started too early does the same. `migrate` cannot see whether the other machines have stopped. |
| 8, and greet a peer as 6 until it has shown itself to be empty or on 8 | It costs every link a second handshake, and an empty old node that is raised in error passes that on. |
| 9, on command | Old builds are locked out by the protocol, which is neat. But a node that missed the step to 8, and is migrated amid the next upgrade, finalizes half the cluster and cuts off the other half. |
| **No version** | Chosen. Empty and migrated disks share one state, and one rule keeps it safe: version 8 never originates in this build. |

A node with no version writes the forms of 8, and takes 8 or 9 from the first peer that has it. A cluster in which all have none serves, and `upgrade finalize` takes it to 9.
It refuses links to `641eee0c` below version 8, which it tells by the range of protocols. That also refuses an empty disk of that release, until some third node has raised either.
A node that does have 8 got it from an operator's finalizing, so it may raise whomever it greets, as `641eee0c` does.

So a mistaken `migrate` harms no other node. The one that was migrated waits, and joins once its cluster is finalized on 8.

**A wrong guess.** We meant to store "no version" as 6, as empty disks always had. But an empty node that is rebuilt in a migrated cluster would then hold data marked 6, and be refused at its next start. It is stored as 9 with a flag, which old builds refuse.
The price: an emptied node that this build has started cannot go back before it has met its cluster, unless it is emptied again. And a node whose identity is damaged has no mark to refuse, so it opens with no version, as `DAMAGED`.

## Why `migrate` converts nothing

A stopped replica cannot tell which of its entries are committed, replicas are compared by hash, and old moves span shards. So it replaces one file of 61 bytes, atomically.

Each leader of a shard then looks for old work until it finds none. It reads each loaded queue's profile, the first waiting move to each target, and one body of each topic that has a backlog.
A replicated "clean" entry would spare later leaders that pass, but needs a new kind of entry in both stores' logs. It was not built, and the pass was not timed.
A publish that was under way as its cluster reached version 8 can lie behind a newer one, and is then reported only once it is the topic's oldest.

## What did not vanish

| Case | Why |
|---|---|
| A loss whose survivor has lagged since before format 7 | [Two histories](bugs/former-moves-were-lost.md#what-no-node-can-know) leave the same state. |
| Old publishes that name no readers | [The same](bugs/payload-opened-for-another-tenant.md), until they are deleted or expire. `status` counts them only while they wait in their topic. |
| Shards that formats 1 and 2 closed | [The same](bugs/volumes-of-an-old-release.md). To refuse such data in `migrate` would stop the healthy shards too, and the remedy on the old release is the same `accept-loss`. |

## Tests

With the gates gone, 31 tests of `cluster` failed, all because they made old forms with this build. To delete them would have left the `legacy` code untested.
They now start on simulated disks that `641eee0c` wrote (`MakeOldDisks`, 1.7 MB). Tests of the gates themselves were deleted. So was the simulator's excuse for replicas that diverged before version 8.

`MigrateTest` runs a migrated and an emptied node beside real processes of `641eee0c` on versions 6 and 7. The scenario `rolling-upgrade` empties a disk under each release.

## With format 10

The same rules moved up by one: the build writes 9 and 10, format 8 is migrated, and version 9 never originates in it. About 50 gates went, and with them the receive's provisional claims.

- 0.4.0 stored "no version" as 9 with the flag, and wrote the forms of 8 under it. Such a directory counts as old, or a node of it would roll to this build beside peers that may still go back. The flag now goes with 10.
- `Age` keeps its gate. Migrated data may have run under a build that keeps no mark, so until it has a version every restart counts as a reboot.
- `UnreadKeys` stays, for dedup IDs of the five minutes before a migration. To call all of them doubtful would have deleted 160 lines, but a resend would then get 503 until its ID expired, and be stored again.
- `LastReleaseTest` demanded a wait from a node that is upgraded as another dies, since `641eee0c` kept no mark. 0.4.0 keeps one, so that case now demands service, and the wait is demanded after a reboot.
- Tests of the gates were deleted, with the planted bug `cold-file-before-finalizing`. The tests of old dedup IDs now store their first send with the old tag.
