# The cluster's tidying after a widening stopped a queue with one shard down

**Fixed,** unless the shard fails in the moment between the check and the change.

**Found by** an independent tester of the clients. 317 s after a widening, receives and deletes on the sound part got 503 for as long as the other was down.

**Cause.** The catalog's leader then drops the queue's former widths. That is a change like any other, and no route is given until every part has it.

**Fix.** It first has every part answer, as an unasked widening does.

**Test.** `WideningTest.theEndOfLookUpsWaitsForAPartThatIsDownAndStopsNoOther` fails without it.

**The same elsewhere.** A source is also changed unasked when its dead-letter queue is created again. We first left that, since its dead letters need the change, and the tester showed that it stopped a wide source.
It now waits for every part too. `DeadLetterLinkTest.wideSourceWithAPartDownKeepsItsOtherAndIsMendedLater` failed before.

**Cost.** Sends go on looking in former parts until all shards are back. Until then a source acts as if its dead-letter queue were still missing, so it can deliver past `maxReceiveCount`. That queue's `CreateQueue` gets 503 meanwhile, as it did before.
