# After `accept-loss`, old messages that had been moved were in neither queue

**Fixed in part:** wherever the source's surviving stream has the body. A full replica [drops it within about 20 s](bug-full-replica-dropped-moved-bodies.md). The fix can [revive a purge](bug-undone-move-revived-a-purge.md).

**Found by** an independent tester of recovery, on real processes.

**How it showed.** One replica's disk was full, so it followed the state store and not the stream. Old messages were dead-lettered and redriven meanwhile, and then the other two lost their disks.
The survivor had every body, and none was in either queue.

**Cause.** The source's record said *Finished*, and the arrival was in the lost part of the stream. The sweeper released the body, and the copy passed over it.
A lead on [second losses](bug-second-loss-undid-the-copy.md) had the same cause, and showed in the simulator: a dead-lettered copy counted as ended once its record was retired.

**Fix.** The write that finishes a batch of moves also notes, for that target, the highest move and the highest message (`Handovers`). The sweeper leaves a closed subject with such notes to its salvage.
That asks the target how far it has the source's moves. If it has less, each unreleased message that may have been among them is copied as live.

**Not taken.** Comparing the state's `reliedOn` with the stream's position. The first write after the loss overwrites it. It also says nothing of a target on another shard, or of a record that is retired.
Naming the target in each *Finished* record would be exact, but only for the five minutes that the record lasts.

**Test.** `UndoneMovesTest`. 17 of its 20 cases failed before. Two of the others check that a message which reached a healthy shard does not return.

**Cost.** One more put in each batch's write, and a row for each pair of source and target, which stays for good. No existing record changes.
A source that has unreleased moved messages stays closed until their targets answer.

**What remains.** [The manual](../docs/cluster.md#when-a-majority-has-lost-its-data) counts the first two as part of the loss, and `accept-loss` says so before it asks.

- If only the target's shard lost data, the source has freed the body, and no disk has it. Holding bodies until every replica of the target has them would let one dead node fill the disks.
- A source that was deleted has no queue to take the message back.
- Moves that an earlier build finished have no note.
- The note does not name each message. Where a move was undone, its neighbours that had arrived can be in both queues, and deleted ones whose records are retired can return.
