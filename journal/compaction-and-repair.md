# Moving and repairing bodies

**Decision.** Where bodies lie is a node-local table beside the replicated index, and compaction, repair and snapshots all work through it. [Missing bodies](missing-bodies.md) has the later rules for repair.

## Problem
A body stays in the log record that brought it, and each node's log is different. Survivors of a
mostly dead segment must move, damaged bodies must come back from a peer, and a snapshot must not
ship a terabyte that the replica already has. None of this may change the replicated state.

## One local table does all three
Locations are a node-local table beside the replicated index, and the two may disagree. The one way
to set a location is `BodyStore.place`, which retains the new record and releases the old. The
next checkpoint saves the table and the counts together, so there is no half-done state to recover.
Addresses inside the index pages would save a row per dirty subject, but then pages could be neither
hashed nor shipped as they are. That was only reasoned about, as were the alternatives below.

| Job | How | Rejected |
|---|---|---|
| Find a segment's survivors | A manifest lists the location *pages* that point into it | Reading the segment reads mostly dead bytes. A row per message costs what [rows](index-pages-against-rows.md) cost |
| Switch to a copy | At once | Waiting for the sync adds nothing: no checkpoint passes the synced log, and the old segment outlives the checkpoint |
| Bodies for a snapshot | Fetched straight into the local table before the snapshot is loaded | A staging area would need its own saving, evacuation and cleanup |
| Bodies that a snapshot released | Pruned in slices after the load, and owed across restarts | Doing it inside the load walks the whole backlog in one turn |
| Scrub | Walks the index | Walking the locations misses bodies that the node never got |

## Cases that shaped it
- **Released meanwhile.** A donor may have reclaimed a body that its frozen snapshot lists. It answers
  "released", which is a committed fact that the puller will apply later, so the puller goes on.
- **Lost everywhere.** Waiting for ever would let one lost body keep a replica out. After three
  denials by the donor, with no other replica giving it, the snapshot goes on and [records a gap](missing-bodies.md). A
  timeout never counts as a denial. The message stays listed, reads give "not to be had", and the
  replica keeps asking.
- **A full replica that needs a snapshot** may be full of bodies that only the snapshot knows to be
  released. So it prunes against the snapshot before it fetches.
- **Unrepairable during evacuation.** The damaged record stays and pins its segment. It may be the
  only copy, one bit away from good.
- **A full follower** cannot refuse entries, so any full member stops new messages on the shard.

The scrub's pace [follows the backlog](missing-bodies.md). After a find it hurries, since
damage comes in stretches.

## What the tests found
1,000 seeds of `RandomFaultsTest` (crashes, power cuts, pauses, partitions, a wiped disk, damaged
bodies) found no fault. Two story tests failed at first, and their expectations were changed: one
counted an evacuation's copy as a fetch, and one expected half of all survivors to lie next to one of
their subject, where 32 KB segments gave 45% (it now
[checks each pair](tests-changed-after-failing.md)). Since so clean a result may
mean weak tests, seven bugs were planted in turn:

| Planted | Caught by |
|---|---|
| Dedup keys not saved | `StreamWritesTest`, `RandomFaultsTest` |
| Checksum not checked on read | `RepairTest` |
| No pruning after a snapshot | `RepairTest`, `RandomFaultsTest` |
| Locations not saved | `CleanupTest`, `RepairTest`, `RandomFaultsTest` |
| Manifest misses a page's second segment | `CleanupTest`, `StreamWritesTest` |
| Pruning not resumed after a restart | Nothing, so `RepairTest` gained a story that does |
| Evacuation ignores a location that changed during its read | Nothing. The index check after it keeps this safe, and the guard only saves a copy |
