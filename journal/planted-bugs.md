# Planted bugs

**Decision.** Bugs are planted as patches, never as switches in the product, and `planted-bugs/run` shows that each is caught. The results below are of several earlier builds.

## The problem

A simulator that passes says little until it has been seen to fail. So bugs were planted, as patches
and never as switches in the product, and `planted-bugs/run` recorded what caught each.

## Results

The sweep covers seeds 1 to 1,000 and stops after about ten failures. The modules' own tests run only
if every seed passes. The check named is the commonest among the failures.

| Bug | Seeds that failed | Caught by |
|---|---|---|
| `ack-before-fsync` | 11 of 41 | a crash damaged a disk |
| `raft-counts-unsynced-entries` | 10 of 391 | Raft invariant: all replicas apply the same entries |
| `free-segment-too-early` | 7 of 1,000 | a crash damaged a disk |
| `checkpoint-passes-synced-log` | none | `CrashTest`, `ReclaimTest` |
| `read-without-barrier` | 12 of 20 | `NO_ANSWER_WITHOUT_MAJORITY`, `EXACT_COUNTS` |
| `barrier-without-quorum` | 13 of 26 | `NO_ANSWER_WITHOUT_MAJORITY` |
| `no-consistent-pair-check` | none | `ViewTest` |
| `vote-for-shorter-log` | 10 of 25 | a node stopped on its own invariant |
| `wiped-node-votes` | 10 of 79 | Raft invariant: a new leader has all that was committed |
| `rollback-goes-unnoticed` | 9 of 1,000 | The same |
| `dedup-not-in-snapshot` | 14 of 15 | `GONE_STAYS_GONE`, `ONE_ID_PER_SEND` |
| `dedup-never-expires` | 11 of 95 | `EXACT_COUNTS`, `ONE_ID_PER_SEND` |
| `delete-ignores-receipt` | 14 of 14 | `STALE_RECEIPT_REFUSED` |
| `swap-without-revision` | 12 of 14 | a node stopped on its own invariant |
| `purge-retry-without-mark` | 13 of 23 | `EXACT_COUNTS` |
| `move-repeats` | 11 of 82 | `ONE_RECEIPT` |
| `retire-too-soon` | 14 of 16 | `VALID_RECEIPT_ACCEPTED` |
| `sweep-without-revision` | none | `StateStoreTest` |
| `sweep-touches-neighbour` | 10 of 151 | `EXACT_COUNTS`, `NOTHING_LOST` |
| `sweep-forgets-purged-bodies` | 14 of 24 | no progress: disk use levels off |
| `catalog-without-budget` | 12 of 53 | the catalog's budget |
| `feed-without-pages`, `snapshot-in-one-chunk` | 12 of 52 each | a node stopped |
| `refused-write-lands-late` | not swept | `LedgerTest` |
| `log-time-leaps` | 10 of 990 | `NO_EARLY_REDELIVERY` |
| `lapsed-without-swap` | 3 of 1,000 | `EXACT_COUNTS`, `NOTHING_LOST` |
| `loader-misses-changes` | 8 of 100 | `EXACT_COUNTS`, `GONE_STAYS_GONE` |
| `leases-without-budget` | 10 of 20, from 8,000,000 | `hostile growth` |
| `one-full-disk-stops-sends` | 13 of 34 | `KEEPS_SERVING` |
| `old-log-starves-refill` | 11 of 167 | no progress: the refill fits |
| `no-space-stops-node` | 5 of 300 | a node stopped |
| `tenant-fills-disk`, `purged-move-arrives-late`, `arrived-move-undone` | not swept | `FullDisksTest`, `PurgeAndMovesTest`, `MovesTest` |
| `deleted-stays-delayed` | none | `ViewTest` |
| `late-visibility-change` | none | `FailoverTest` |
| `two-voters` | none | `FailoverTest` |
| `dead-run-still-heard`, `late-sighting-untold` | not swept | `SuspicionTest`, a story each |

Those from `log-time-leaps` on were real. Those from `deleted-stays-delayed` on
took a sweep of 102,000 seeds to find, so in CI only their story tests hold them.
The rows come from several commits of one hour, and the
counts shift with every change to the core.

## What got stronger

- **Replication hides a storage bug.** `free-segment-too-early` passed 1,000 seeds. A node that
  damages its own disk is repaired by its peers, and no client can tell until all three do it at
  once. The simulator now demands that kills and power cuts alone never leave damage.
- **That was not enough.** The bug shows only if the crash falls on a checkpoint's flush, and crashes
  at a random step nearly all fell on log writes. With crashes aimed at checkpoints, 7 seeds fail.
- **`log-time-leaps` survived everything at first.** The patch undid only a part of the fix, and the
  rest still covered the case. The bug also had no test of its own yet. It has both now.

## What the simulator still misses

These explanations are reasoned, not tested.

- `sweep-without-revision` cannot change what a client sees. The sweeper retires only records that
  are finished or closed, and nothing can change those. The revision is a second line of defence.
- `no-consistent-pair-check` needs a message sent and deleted between a call's two barriers, and then
  errs by one in a count. The calls that overlap it widen the checker's bounds by as much.
- `checkpoint-passes-synced-log` needs a log write to outlast a whole flush, and then a power cut.
  The simulated disk is equally fast for both. This row predates the crashes aimed at checkpoints.

## A check that could not fire

The simulator asks that an expired message never comes back. `expiry-not-committed` hides a message by the leader's clock before any floor has committed, and passed seeds 1 to 1,500:
only a clock that went back could have shown it. The promise is also that a longer retention brings nothing back, and no client tried that. One in three expiries is now followed by such a change,
and the bug fails 11 of the first 57 seeds.

## A test that no longer reached its case

`late-visibility-change` survived the simulator and every test on `757266d1`. Its test delays one link by 1.2 s, so that a change's first attempt is answered while its repeat is on the way.
We infer that relaying after 0.7 s, which came with quicker failovers, now lets the repeat arrive first. The test still passed, and proved less.
A new case delays both of the gateway's links. It passes on the product, and fails with the bug at each of three delays.

## Another that no longer reached its case

On `efcc2ab6`, 92 of 93 were caught, and `starts-with-old-keys` survived. We infer that a starting node's wait for its replicas now outlasts the test's delay.
The test has a second case, with a node that holds none. That passes on the product, and fails with the bug.

## Two that had gone stale

`epoch-only-after-a-copy` still applied, but no longer compiled. With `move-ignores-gaps`, a test of `MoveSafetyTest` waited for ever for a step that the bug skips, so the run never ended. That wait now has a limit.

## One that a fix had made harmless

After 0.3.0, `purged-move-arrives-late` survived. It lengthened a move's deadline, on which no promise rests any more: the target now asks the source first. So the patch now ignores the source's answer. That survives `PurgeAndMovesTest` too, probably since the deadline still stops those moves, and fails five of `DoorstepTest`'s six cases.
