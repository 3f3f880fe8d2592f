# Markers of deleted queues stay for ever

**Open.** No fix was tried.

**Found by** a review of [our own notes](markers-of-deleted-queues.md), which say why a horizon alone would lose or duplicate a moving message.

**How it shows.** Each deleted queue keeps about 160 bytes a part on disk, and near a full disk its tenant is refused for them. No message is lost and no answer is wrong.

**What a fix needs.** Calls and catalog writes now all have deadlines, so a marker is needed for long only by a source that repeats a move. Each source would have to tell its targets that it has none open.

**Test.** `FullDisksTest.queuesThatWereDeletedLongAgoCostTheirTenantNothing`, which is expected to fail.
