# A refusal told of a change that was not yet in force

**Fixed.** 0.3.0 has the same code.

**Found by** the scenario `rolling-upgrade`, which broke `CHANGES_HOLD` once.

**How it showed.** A node was killed amid an `AddPermission` with no invocation ID. Its retry through another node was answered, and the third node then told the guest that there was no such queue.

**Cause.** The first attempt had written the queue's entry as pending, and its node died before it told the shard. A retry with no ID is a new call. It was judged against that pending entry, and refused at once with "the label already exists". Until housekeeping took the change up, the shard confirmed the older route of any node whose copy of the catalog lagged. The reverse is worse: a retried `RemovePermission` was told that there was no such grant, while the guest could still send.

**Wrong guesses.** The record shows the retry as a success, so the notes of calls, the gates of a wide queue's parts and the finalization just before were suspected first. But the harness records any final answer to a repeat as "done", also a refusal. That run's record is gone, so the cause is from reading, and from the test below.

**Fix.** `QueueChanges.update` carries a pending change through before any answer that rests on it, as creations and deletions already did.

**Tests.** In `InterruptedChangeTest`, `aRefusalThatRestsOnAnInterruptedChangeComesOnlyOnceThatIsInForce` and `soDoesTheRefusalOfAnOversizedChange`. The first fix had missed the second case. With its fix taken out, the shard still takes a send under the older route, and that test fails.

**Cost.** While a change waits for a dead shard, a second change that would be refused gets 503 in place of its 400.
