# A witness that has missed 128 elections drops what only it holds

**Open.** It needs an old disk that [passed for current](../proving-a-disk-current.md#what-remains) first, which now takes a wrong word of an operator or one of three narrow cases.

**Found by** reading. An independent test of the operator's tools saw that only the journal said so.

**How it shows.** In the simulator, a witness that returns 100 elections later diverges, and keeps its entries. After 130 it takes the leader's snapshot, and says nothing.

**Cause.** A `Lineage` has the last 128 terms that had a leader. If the leader's does not reach back to the replica's last entry, the two cannot be compared, and the replica follows.

**Tried and undone.** Such a replica diverged instead. The witness then kept its entries, but a sound replica that had merely been away that long diverged too.
A node that is down while its peers hold many elections is far commoner than an old disk. It would need a wipe, and report a loss that never was.

**Not tried.** A longer lineage only moves the bound. It is in every replica's page, and is sent to each that may have been away.

To keep every term needs pages of its own, a question for one of them, and their transfer with each snapshot. We left that once the loss which it would report had been prevented.

**Tests.** `DivergenceTest.norAnyLater` is expected to fail. `norAHundredTermsLater` and `soundReplicaCatchesUpThoughNoLineageReachesBackToIt` pass, and the attempt failed the latter.
