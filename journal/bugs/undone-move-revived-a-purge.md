# After `accept-loss`, one undone dead letter brought back a whole purge

**Fixed** by [recovering in place](../recovering-in-place.md), which never looks under a floor. `RepeatedLossTest` purges with either store behind. What follows is the record from before.

Then: Open. [A fix for a loss](moved-and-lost.md) caused it. That fix stays, since losing messages was worse. This was found too late for another to be tested.

**Found by** an independent tester of that fix, on real processes. 500 of 500 purged messages were delivered 52 s after their purge. The build before delivered none.

**Cause.** `Handovers.mayBeUndone` takes each message with no record for a move whose record was retired. A purge or an expiry only raises the floor, which `Transfer.Page.copy` ignores once there is a note.
We had thought that such messages could return only after five minutes.

**What a fix needs.** Note whether any move's record was retired above what the stream has released.

**Test.** `UndoneMovesTest.purgedMessagesBeforeThemStayPurged`, which failed then.
