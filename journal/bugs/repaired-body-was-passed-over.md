# `restore-queue` passed over a body that the cut had

**Fixed.**

**Found by** a tester (a model), on 0.4.0. One body read wrongly on all three replicas at the first cut, and rightly later. `restore-queue` gave 999 of 1,000 messages, while a site from the same cut had all.

**Cause.** A repaired body is uploaded late, behind its successors. The reader took a queue's bodies to lie in order, and one that it had passed for lost.

**Fix.** Bodies that are passed get a page of their own. `StrayBodies` seeks them in the part's objects from the newest back, and then in other cuts, as a site's restore does. Each is checked against the index. A missing or damaged object takes the same way, where it used to end the reading.
A run of its own for repaired bodies would have been cheaper to read, but is a new form, and would not have helped with the archives of 0.4.0.

**Tests.** `WholeCutsTest.aBodyThatWasUploadedAfterItsRepairIsReadInItsPlace` and `oneQueueIsReadWholeFromACutThatLacksSomeOfItsBodies`.

**Cost.** None for a sound cut. A body that is nowhere costs a read of all that the chain has of its shard, unless the part names it as lost.
