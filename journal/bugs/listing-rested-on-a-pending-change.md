# A listing told of a change that was not yet in force

**Fixed,** from version 8. 0.3.0 has it in both listings.

**Found by** an independent test of [the fix for refusals](refusal-rested-on-a-pending-change.md), on real nodes.

**How it showed.** The catalog's nodes were cut from a shard's, so three changes got 503 and stayed pending. The catalog's side told of each, and the shard's side then contradicted it:

- `ListSubscriptions` showed a subscription, which missed a later acknowledged publish.
- `ListDeadLetterSourceQueues` showed a source, which then had no `RedrivePolicy`.
- A `RedrivePolicy` was refused by a `RedriveAllowPolicy`, which its queue then did not have.

**Cause.** These read other queues' entries from the catalog, pending or not. The earlier fix covered only the entry that a call changes. The reverse of each is the same bug: a pending `Unsubscribe` hid a subscription that still got copies.

**Fix.** As before, the change is put in force before the answer. A pending entry now says which of these answers it alters (`Ties`), and a call waits for those entries alone.

| Rejected, by reading | Why |
|---|---|
| Wait for the pending entries that are listed | It misses removals, and a pending tag on a dead shard would stop the listing. |
| Wait for every pending entry | One tenant's dead shard would stop every tenant's `ListSubscriptions`. |
| Show the state before the change | Another node may have put the change in force. |
| Let each node remember what an entry replaced | A node that restarts or lags has not seen it, as in [an earlier bug](two-nodes-two-policies.md). |

**Test.** `PendingTiesTest`, with additions, removals, overwritten changes and a restart. It also demands that other pending changes hold up none of the three.

**Cost.** Up to 9 bytes in a pending entry. While such a change waits for a dead shard, the call that would tell of it gets 503. Until an upgrade is finalized, entries cannot say this, and the calls answer as in 0.3.0.

**Left alone.** A pending creation is put in force by whoever looks the queue up. A deletion is written only once the queue's shards have its hold. So by reading, neither can be contradicted in this way.
