# After a loss of the state store alone, an added shard was not asked for its moves

**Fixed.** No release had it.

**Found by** a reader, who noticed that two checks of one fact differed. It was shown on simulated nodes.

**How it showed.** A shard moved 50 dead letters to an added shard, and lost its state store before it had released their bodies. Its stream kept a majority.
The next leader had an emptied disk, and no copy of the catalog yet. It asked only the founders' shards, and delivered messages that were in the dead-letter queue too.

**Cause.** A recall waits until its node's catalog shows the loss, since that copy then [shows every shard that matters](../added-shards.md). It took the loss's number from the stream alone, which had none.

**Fix.** `Stores.haveLossesShownIn` compares both groups with the catalog, for the recall and for the check of earlier releases' losses.

**Test.** `AddedShardLossTest.norIfOnlyTheStateStoreWasLost` got the doubles before.
