# A queue that was widened unasked needs all its shards

**Open.**

**Found by** the authors of [the widening](widening-unasked.md), who accepted it.

**Cause.** A send's dedup key picks its part. Only that part knows whether an earlier attempt was stored, so sending it elsewhere while the part is down could store it twice.
It takes the loss of a shard's majority, which is two nodes.

**Fix.** None was tried. Widening nothing unasked would end it, and leave the busiest queue to one node. Receives could pass over a dead part, but could then not answer empty.

**Test.** `AutoWideningTest.itGoesOnTakingEverySendWhileTheShardThatItBeganOnIsServed`, which is expected to fail.
