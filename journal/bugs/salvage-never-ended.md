# `accept-loss` never ended for a deep queue, or one with an unreadable dead letter

**Fixed.** The copying has since [gone](../recovering-in-place.md), and its tests have gone into `RecoveryTest` and `RepeatedLossTest`.

**Found by** an independent tester of the operator's tools. A queue that held half of the disk filled the rest with its copy, and then could be neither drained nor purged. One flipped bit in a dead letter stopped another.

**Causes.** Nothing of the old subject was freed until all was copied. And the copy used the clients' listing, which failed as a whole if it could not read one dead letter's ID. A second tester showed that this broke `ListMessages` and `peek` with no loss at all.

**Fix.** The old subject's floor follows the copy, and the fresh subject is not weighed as a large holder while it is filled. The copy reads the engine's view, and a listing gives an unreadable dead letter under its own number.

Freeing early makes a partial copy the only one. So after a second loss it is no longer abandoned: it is filled, and then salvaged in its turn.
`status` had said that all was well meanwhile, and now names the shard. Queues also take turns of half a second, so that a deep or waiting one no longer holds up the shard's others.

**Tests.** `SalvageTest.queueThatHasFilledItsDisksIsSalvaged`, `SalvageTest.secondLossDuringTheCopyLosesNothingThatTheSurvivorHolds` and `MovesTest.deadLetterWithoutABodyStaysListed`.

**Cost.** One more write for each page. Near a full disk, other sends can be refused until cleanup has caught up with the copy.
If a second loss leaves a stream that is behind its state store, the pages between the two are part of that loss.
