# A removal that got 503 took later sends

**Fixed.**

**Found by** a review of [the fix for late deletions](cut-off-deletion.md), and shown in simulation.

**How it showed.** `RemoveTenant` got 503 as the catalog lost its majority, and committed when that returned. Sends that were acknowledged in between went with the queues.

**Cause.** The suspension that came first stopped only the tenant's own keys, and only on nodes that heard of it. Tenants with a grant went on, and so did a node that was cut off with the queue's shard.

**Fix.** A grant [lapses with its owner](grants-outlived-tenants.md). And before the removal is written, each queue's shards commit a version that is newer than the suspension: a hold, as before a deletion.
A node can then use the queue only with a newer route, which comes after the suspension in its copy. A queue that has such a version is skipped, so a repeated call gets further.

**Another bug on the way.** A call whose route was refused went on under the new one, and its key was not checked again. The shard did not check it either, since the node's copy was by then as new as its own.
So a revoked key got one call through a node that had missed both changes. The key is now checked for each route.

**Test.** `CutOffChangeTest.aRemovalTakesNoSendThatWasAcknowledgedAfterItsTime` and `norDoesOneThatCommitsLate`, and `KeysAndQuotasTest.aKeyIsCheckedAgainWhenItsNodeHasCaughtUpForANewRoute`. All failed before.

**Cost.** A catalog write and a shard commit for each queue, 128 at a time, within the call. It gets 503, and leaves its tenant suspended, while a shard of one of them is down.
In simulation, with syncs of 150 ms, a tenant with 3,000 queues took four calls.
