# The cluster's tidying after a widening stopped a queue with one shard down

**Fixed,** unless the shard fails in the moment between the check and the change. For a dead-letter queue that is created again, that needs version 8.

**Found by** an independent tester of the clients. 317 s after a widening, receives and deletes on the sound part got 503 for as long as the other was down.

**Cause.** The catalog's leader then drops the queue's former widths. That is a change like any other, and no route is given until every part has it.

**Fix.** It first has every part answer, as an unasked widening does.

**Test.** `WideningTest.theEndOfLookUpsWaitsForAPartThatIsDownAndStopsNoOther` fails without it.

**The same elsewhere.** A source is also changed unasked when its dead-letter queue is created again. We first left that, since its dead letters need the change, and the tester showed that it stopped a wide source.
We made it wait for every part too, and the tester's script passed. But until the shard was back the source then acted as if it had no dead-letter queue, and so could deliver past `maxReceiveCount`.
A stop costs time, and that was a wrong answer, so we undid it. Now [the source's shard asks the catalog](../links-between-queues.md#dead-letters) for its target, so the wait is safe, and is back. `DeadLetterLinkTest.wideSourceWithAPartDownKeepsItsOtherAndIsMendedLater` failed before.

**Cost.** Sends go on looking in former parts until all shards are back. 
