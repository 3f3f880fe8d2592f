# A batch of dead letters never fitted its target's log

**Fixed.**

**Found by** simulator seed 3000147, whose nodes have 2 MB of memory. 257 dead letters stayed in flight for good.

**Cause.** The stream takes a batch whole or not at all, and refuses one that is larger than its room for uncommitted entries. `Mover` offered the same 256 messages every second. It made a batch smaller only for a full disk.

**Fix.** A batch that is refused as `OVERLOADED` is halved. Each batch that is taken raises the limit by an eighth, since doubling would have every second batch refused, with a second's pause each time.

Batches of twelve queues that were refused together also came back together, so that one got through each second. Their pause is now drawn at random.

**Test.** `MoveTargetsTest.batchThatItsTargetCanNeverTakeIsHalved`, and the seed.
