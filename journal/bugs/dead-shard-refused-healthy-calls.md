# Calls for a dead shard got a healthy queue's calls refused

**Fixed.**

**Found by** the authors of [the limit](../one-slow-part.md#calls-that-wait-for-the-catalog), who left it as a caveat. An independent tester of routing read the second half.

**Cause.** All calls that waited for any queue's change shared one `Lobby`, and its one idea of a stall. So a change on a dead shard filled it, and a healthy queue's calls were refused while that queue was changed.
And the first job of each change skipped the lobby, so changes of many queues on a dead shard pinned memory with no bound.

**Fix.** `Routes` judges each change by itself. After half a second with no answer, all of its jobs enter the lobby, the first too. No others do.

**Tests.** In `SilentCatalogTest`, `callsToAHealthyQueueThatIsBeingChangedAreNotRefusedForADeadShardsSake` and `changesOfManyQueuesOnADeadShardPinOnlyTheirShare`. Both failed before.

**Cost.** A change that waits for a dead shard can get its 503 after half a second, not ten. As before, it may still take effect.
Changes that wait for their turn behind another still share the lobby.
