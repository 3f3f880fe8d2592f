# A listing told of a change that was not yet in force

**Of the two open cases,** the second now needs a change that was pending when its cluster left version 7: [only formats 8 and 9 are written](../migrating-old-data.md). Its test starts on disks that `641eee0c` wrote: `OldWorkTest.aListWaitsForAChangeThatIsPending`.
`status` does not list such changes, since one is stored just like a new change with no ties. It need not: each ends unasked once its shard is up, and `status` reports a shard that is not.

**Fixed in part:** for changes that begin on version 8. 0.3.0 has it in both listings.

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

**The fix held up other tenants,** as an independent test of it found. One tenant named 60 dead-letter queues in turn for a queue on a dead shard. That filled the entry's filter, and 13 to 18 of 20 unrelated tenants got 503 from these calls.
A call now looks only at entries that can have its tie: its account's queues, its own target, or topics. `manyFailedChangesOfOneQueueHoldUpNoOtherTenant` failed before.

**Open,** each with a test that is expected to fail:

- That tenant's own lists of sources still wait. An exact set would grow without bound while a shard is down.
- An entry from version 7 has no ties, and reads as one that alters nothing, also after finalizing. To take it as altering everything would let any pending change stop every tenant's `ListSubscriptions`.

**Left alone.** A pending creation is put in force by whoever looks the queue up. A deletion is written only once the queue's shards have its hold. So by reading, neither can be contradicted in this way.
