# A rebuilt replica skipped live bodies on the word of a diverged node

**Fixed.** It lost acknowledged messages.

**Found by** a tester (a model), on three real nodes. A loss was accepted, which brought 3,000 finished orders back. A node that had been named as gone woke up and diverged, and a third was rebuilt.
That one never stored about half of the orders, and showed no body missing. When the survivor's disk died, 1,340 to 1,445 were lost.

**Cause.** A replica answers `RELEASED` for a body that its index has released, and the fetcher believed anyone: "that is committed". A diverged replica's releases were given up.
The fetcher asked nobody else, recorded no gap, and forgot one that it had. A snapshot also kept such a node as its second donor, since it never left anything missing.

**Fix.** Two rules, both in `BodyFetcher`.

- Only the leader's `RELEASED` ends the search for a body. From any other node it counts as "not here". While no leader is known, it does not make the body count as lost either.
- No peer's word ends a gap. The replica's own log does, when it applies the release.

| Not taken | Why |
|---|---|
| The era in each reply, as the report proposed | It is a new wire form, so it would protect only after finalizing. And a replica that diverges through an old disk has the same era as the others. |
| A diverged replica never says `RELEASED` | It may not know yet, and one on 0.4.0 would still say it. |
| A gap for each body that the leader has released during a snapshot | Every catch-up beside consumers would show missing bodies, of messages that are deleted. |

**The same mistake elsewhere,** by reading: an evacuation dropped an unreadable body that had been fetched for a snapshot, which was not loaded yet and might have passed it already. That now leaves a gap. No test shows it.

**Tests.** `FullCopyTest.aRebuiltReplicaFetchesWhatADivergedNodeHasReleased` found 104 of 200 bodies without the fix, and `aGapStaysThoughADivergedNodeHasReleasedItsBody` no gap of 200.
Both at first passed for a wrong reason: the tests' `drain` receives and does not delete, so nothing had been released.

**Cost.** Bodies that a second donor has released are asked of the leader too, in one more request with no bodies in its answer. It was not timed.
