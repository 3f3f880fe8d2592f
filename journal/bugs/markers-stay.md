# Markers of deleted queues stay for ever

**Open.** A first step was built and failed, and nothing of it was kept.

**Found by** a review of [our own notes](../markers-of-deleted-queues.md), which say why a horizon alone would lose or duplicate a moving message.

**How it shows.** Each deleted queue keeps about 160 bytes a part on disk, and near a full disk its tenant is refused for them. No message is lost and no answer is wrong.

**What a fix needs.** Calls and catalog writes now all have deadlines, so a marker is needed for long only by a source that repeats a move. Each source would have to tell its targets that it has none open.

**A smaller fix that is not safe.** The marker of a queue that no move has reached could go first. But a shard takes a subject with no marker for a queue that is yet to be configured, and a move waits for that.
A dead letter that was begun before the deletion, on a shard that was down since, would so stay hidden for ever instead of coming back. That is worse than 160 bytes.

**The attempt.** Only the row that a target keeps for each source has to stay. So the plan was a horizon in each shard, under which a subject with no row counts as sealed and empty. That also answers the dead letter above.
We built the stream's half of its effect, with no horizon yet: a sealed subject's row was blanked as soon as it held no message. 150 simulated seeds passed, but 4 of the engine's 204 tests failed,
among them `SweeperTest.droppedQueueLeavesNoBodiesAndNoRecords`. A record is retired only once the stream shows its body released, which a blank row never does. So deleted queues kept all their records, and were never archived.

**Why we stopped.** By reading, the rest is a protocol across three groups, and a mistake in it would seal a live queue.
- The stream may forget only after the state store has, and a late `Drop` must not write the profile again. That takes a new command in each, and a new format.
- The horizon must come from the catalog. A shard cannot tell a deleted subject from an older one whose creation is still pending.
- An accepted loss can take a live queue's rows from one store, and its salvage writes them again. A horizon would have to let that pass.
- No shard knows a marker's tenant, and the catalog has only each tenant's sum, so nothing says whose charge to lower.

**Two smaller attempts,** both undone.

| Attempt | Result |
|---|---|
| Charge nothing for markers | The test below passes, though no byte is freed. `nearAFullDiskOnlyTheTenantThatLeftManyMarkersIsRefused` fails on all three seeds: a neighbour is refused too. |
| Drop the state store's archived row, and let the stream's seal answer | The engine's tests pass, and two of `RecordsTest` fail. A write's outcome then depends on what a replica has cached, so replicas could differ. The stream's row would stay anyway. |

**Test.** `FullDisksTest.queuesThatWereDeletedLongAgoCostTheirTenantNothing`, which is expected to fail.
