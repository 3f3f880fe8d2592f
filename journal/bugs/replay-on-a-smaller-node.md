# A retried receive on a smaller node gets only some of its messages

**Open.** No fix was built.

**Found by** an independent test of clients. A node of 2,048 MB claimed ten messages of 250 KB, and the retry on one of 256 MB got five. The others stayed hidden, with a delivery spent.

**Cause.** `Fetching` caps a reply at what the node may reserve, also for a replay.

| Option | Why not |
|---|---|
| Let a replay pass the cap | The cap is what keeps the node alive. |
| Refuse the retry | All ten would stay hidden. |
| Hand the others back | The shard cannot know that nobody got them. A proxy's second copy, or a reused `ReceiveRequestAttemptId`, would give a job to two workers. |

**Test.** `AllowanceTest.aReplayWithLessRoomLeavesNoMessageHiddenForNobody` is expected to fail.
