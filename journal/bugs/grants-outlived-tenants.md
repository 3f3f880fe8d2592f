# Grants outlived a suspension, and passed to an account's next tenant

**Fixed.** That a node which is cut off accepts a revoked key is [a limit](../../docs/guarantees.md#where-the-promises-end).

**Found by** a review of the manual, which listed them as limits.

**Cause.** A grant was judged by the queue's policy alone, which names account IDs. So a suspension did not stop whoever had shared the queues with a stolen key, and a new tenant under an old ID could use what was shared with the last.

**Fix.** A call under a grant needs an active owner, as it needs a working key, also while it waits. `CreateTenant` rejects a removed tenant's ID while a policy names it, unless the name is that tenant's too.
We did not strip the policies: they are other tenants' documents, and a tenant that is removed by mistake and restored needs them.

**Test.** In `KeysAndQuotasTest`, `aGrantLapsesWhileItsOwnerIsSuspended` and `aWaitingPollIsWithdrawnWhenItsQueuesOwnerIsSuspended`; and `TenantAdminTest.anotherTenantGetsNoAccountThatAQueueIsStillSharedWith`. All failed before.

**Cost.** It changes what the released manual says: a suspension now also stops the partners who use that tenant's queues. Reusing an ID reads every queue's policy once.

**What the first fix missed.** An independent tester of it found a partner served for 13 s by a node that was cut from the catalog. A shard's leader checked a call's key for such a node, but not the queue's owner.
A call now carries the owner's account beside its key, for up to 6 bytes. `ShutOutTest.shardRefusesAPartnersCallOnTheQueueOfASuspendedTenant` failed before, and covers a waiting poll too.

**What cannot be had.** Take a shard's three nodes, which stop hearing from all others. In one history the others have crashed. In another they are cut off, and have revoked a key.
The three see the same in both. In the first they must serve, since a shard with a majority keeps serving, so they do in the second. A revocation could wait for them, but that only withholds its answer.
The same holds for the admin actions that diagnose or mend a catalog with no majority. All others first get a current copy and check their key in it. `ShutOutTest.nodesThatAreCutOffTogetherAcceptARevokedKeyOnlyUntilTheCutEnds` shows the limit and its end.
