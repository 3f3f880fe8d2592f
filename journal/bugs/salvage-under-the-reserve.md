# After `accept-loss` on disks under their reserve, no queue ever opened

**Fixed** by [recovering in place](../recovering-in-place.md), which needs no room. `RecoveryTest.queueOnDisksThatAreUnderTheirReserveRecovers` has both cases. What follows is the record from before.

Then: fixed, for disks that have at least half of their reserve. Then: Open. for the rest.

**Found by** an independent tester of the operator's tools, on three nodes with 42 MB free and a reserve of 55. After 100 s nothing was copied, and the closed queues could be neither drained nor purged.

**Cause.** The copy's pages were admitted like sends, which need room above the reserve. The copy frees nothing before it has appended, so it never began.

**Fix.** A page may use the reserve while the leader and every follower that answers have half of theirs. Otherwise the copy waits for cleanup to free what it has copied. Sends are refused as before.
The tester's case now ends with all 3,471 messages counted in open queues, after about a minute.

**Test.** `SalvageTest.queueOnDisksThatAreUnderTheirReserveIsSalvaged`, which fails without the fix.

**Wrong guesses.** The first draft of the test took the simulated reserve for a fifth of the disk. It is 512 KiB, or two pages.
The second allowed 120 s and failed with the fix too, which looked like a stall. With so little room the copy is only slow, and the test allows 300 s.

**Cost.** During such a copy a node can dip under half its reserve, by the pages that are under way, and its other streams then fall behind until cleanup has run.

**What is left.** If live data alone leaves a replica with under half its reserve, and no majority has room, the copy still waits until room is added. `SalvageTest.queueOnDisksThatAreUnderHalfTheirReserveIsSalvaged` is expected to fail.
A lower threshold would only move the limit, and take the room that deletes and checkpoints need. A real fix gives bodies a new subject without copying them.

**Tried in vain**, on simulated nodes. With no threshold at all, that test still failed, and so did the one with three quarters of the reserve.
With pages of 16 KiB and a threshold of a quarter, neither ended in time, nor did the test of disks that are merely full. Both changes were undone.
