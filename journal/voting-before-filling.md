# Voting before filling

**Decision.** From format 9, a rebuilt replica takes the index, votes, and fetches old bodies afterwards, if both other replicas pledge that they hold them. [Placement](../docs/internals/placement.md#voting-before-filling) has the rules.

## The problem

A replica had no vote until it had every body. At 2 billion messages that is 20 minutes to 3 hours, in which one more failure closes the shard. The index is a hundredth of the bytes.

## Why it is safe

An acknowledged body must be on a majority of the voters. Let A and B hold everything up to the snapshot, durably. The newcomer N takes every later entry with its body.

| Then | Outcome |
|---|---|
| A stops | B and N serve. N reads old bodies from B. |
| A loses its disk | N has gaps and pledges nothing, so A is rebuilt whole before it votes. |
| And then B loses its disk | A has everything. |
| A and B both lose theirs | N's gaps show in `accept-loss`. Before, N had no vote and the same bodies were lost. |
| B is behind the snapshot | It pledges nothing. Otherwise B and N could form a majority while an acknowledged body was on A alone. |

The pledge comes after a barrier, so it needs no index: the snapshot was committed before the question. It comes after a checkpoint, since a replica that has just installed a snapshot has applied more than is durable.

**Who may pledge.** Any two replicas would not do. In a move, one of them could be the one that leaves, and a dead one is dropped with no check. So they are the two that the placement keeps beside N, and each checks that in its own copy of the catalog.
Amid a move only the newcomer may ask.

## Options

| Option | Why not |
|---|---|
| A horizon and a saved cursor | It is a second way to lack a body. Gaps are already known to moves, `can-stop`, `accept-loss`, `status`, the alerts and the reads from peers. They cost one row for 64 bodies. |
| Decide before the first body | The size is not known without a walk. A small snapshot would wait for two checkpoints. Now it asks after 16 MB, and waits at most 500 ms. |
| Also while the old replica lives | That move waits for every body anyway, and a snapshot's fetching is paced better than repair. |
| No answer "not yet" from a replica that fills | It was built so, for fear that two replicas would wait for each other. A snapshot only gave up on no body while some replica said that it was busy. [That lost bodies](bugs/fill-outlives-its-copies.md). |

Two things had to follow. `Gaps` wrote two rows for each body, and now has a cache. And a move that ends early frees its node for the next while the bytes are still to come, so a node's room is now less what its replicas expect.

## Measurements

Three nodes on three cores in all held 600,000 messages of 4 KB, sent singly to 3,000 queues: 2.5 GB each. One was wiped. The page cache was evicted ten times a second, and there was no other traffic.
Times count from the start of its process, which takes about 3 s by itself.

| | Format 8, one run | Now, two runs |
|---|--:|--:|
| All 25 votes after | 25.5 s | 8.7 s; 6.8 s |
| All bodies after | The same | 21.2 s; 19.0 s |
| The donors' reads for each message | 0.96 | 0.04 |
| Their readers' CPU | 20 s | 3.7 s; 3.3 s |

The first two gains are this change's, and the last two those of [cold files](cold-files.md). The targets were a tenth of the time, and 500 MB/s. **Neither is shown:** at this depth the start and the first 16 MB of each shard dominate, and the three cores were busy at about 200 MB/s.
The receiver took 20 s of CPU, 7 of them to compile. Its scrub took the gaps for damage and read up to 280 MB, so it now rests during a fill.

## Checks

The simulator's segments are small, so 100 ordinary seeds had 156 such votes, and 40 with an accepted loss 87. It destroys the next disk without waiting for a fill, unless some disk may hide damage or it is about to destroy two.
Its fills last milliseconds, though. `VoteFirstTest` holds one open for each row above but the fourth.

The simulator catches the planted bug `left-bodies-not-recorded` in 11 of 31 seeds, and that test catches `lagging-replica-pledges` and `filling-replica-pledges`.

`MoveSafetyTest.aDeadNodeIsReplacedThoughItMayHaveTheLastCopy` looked at the gaps as the move ended, when the newcomer now has 101. It looks 5 s later, for the same single gap.

## Left

- A fill took one batch at a time, from one peer. [That has changed since](filling-a-replica.md).
- A replica that fills and must lead reads each old body from a peer, with no reading ahead.
