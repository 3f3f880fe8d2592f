# Markers of deleted queues stay for ever

**Open.** No fix was built.

**Found by** a review of [our own notes](markers-of-deleted-queues.md), which say why a horizon alone would lose or duplicate a moving message.

**How it shows.** Each deleted queue keeps about 160 bytes a part on disk, and near a full disk its tenant is refused for them. No message is lost and no answer is wrong.

**What a fix needs.** Calls and catalog writes now all have deadlines, so a marker is needed for long only by a source that repeats a move. Each source would have to tell its targets that it has none open.

**A smaller fix that is not safe.** The marker of a queue that no move has reached could go first. But a shard takes a subject with no marker for a queue that is yet to be configured, and a move waits for that.
A dead letter that was begun before the deletion, on a shard that was down since, would so stay hidden for ever instead of coming back. That is worse than 160 bytes.

**Test.** `FullDisksTest.queuesThatWereDeletedLongAgoCostTheirTenantNothing`, which is expected to fail.
