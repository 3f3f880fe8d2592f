# After a loss, a topic's copy that had moved on is in both queues

**Open.** No fix has been built.

**Found by** an independent test of accepted losses. The survivor had missed ten copies and their moves to a dead-letter queue on a sound shard. All ten were then in both queues. Under random moves 72 of 120 copies were doubled, and none of 320 plain sends. 0.3.0 does the same.

**Cause,** from reading. A message that came by a move names that move when it leaves, so `Recall.markMoved` leaves a stranded lease, which stops it when it comes again. A copy has no `MoveId`. Nothing ties the topic's resend to the move.

**The design that we would build.**

1. A copy's first move names the topic's subject and the publication's number in its memo, which the target keeps. So the copy must keep both from its arrival. These are new stored forms, and need a version.
2. `Recall` notes each such pair that another shard lists as an ended arrival, and the resend is dropped as that of a deleted copy is.
3. The queue takes no resent copy until every shard has listed its moves.

Sending no copy again would end the doubles too, but would lose acknowledged publishes.

**Test.** `UndoneCopiesTest.copyThatBecameADeadLetterIsNotSentAgain`, a known bug.
