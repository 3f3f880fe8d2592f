# After `accept-loss`, old messages that had been moved were in neither queue

**Fixed,** by [a new design](../moves-across-losses.md).

**Found by** an independent tester of recovery, on real processes.

**How it showed.** One replica's disk was full, so it followed the state store and not the stream. Old messages were dead-lettered and redriven meanwhile, and then the other two lost their disks.
The survivor had every body, and none was in either queue.

**Cause.** The source's record said *Finished*, and the arrival was in the lost part of the stream. The sweeper released the body.

**A first fix** noted the highest move and the highest message for each target, and put every message that might lie between the two marks back into its source. It did not name each message.
So neighbours that had arrived were in both queues, deleted ones returned, and so did [a whole purge](undone-move-revived-a-purge.md). A healthy or deleted source kept nothing, and neither did [a full replica](full-replica-dropped-moved-bodies.md).

**Fix.** A moved message keeps its record and its body until every replica of its target has it, and is sent again if the target loses it.

**Test.** `UndoneMovesTest`, and the simulator's `MoveLedger`.
