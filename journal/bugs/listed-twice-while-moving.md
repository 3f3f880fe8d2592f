# A message that went round a cycle during its own move was listed twice

**Fixed.** Its tests are now in `LeavingMessagesTest`.

**Found by** a developer, by reading, while fixing [the plain case](listed-twice-in-a-cycle.md). Simulated shards then showed it.

**Cause.** A message stays in flight in its source until the target's answer arrives. If that answer is lost, and the target sends the message back as its own dead letter,
the source holds it twice until the first move is tried again and answered. A listing showed both. Only the newer can be received.

**Fix.** A page leaves out a leaving message that is shown to have arrived. A later copy in the same part shows that. A wide queue's copies lie in its first part, and may have been
listed and deleted since. So the page token notes whether dead letters were shown, and the later parts then ask the moves' targets.

**Test.** `CycleListingTest`, on simulated shards. Its first case failed before.

**Cost.** In a queue that has taken moves, a page with leaving messages goes through all later tags. A later part of a wide queue that holds dead letters answers 503 to such a page while the target is silent. A byte in the call (protocol 5) and in the token.

**What is left.** The counts have the message twice meanwhile, as they have any moving message in both its queues.

**Fixes that were weighed, and not written.**

- The source could refuse a message that is still leaving it. Two queues could then wait for each other, since a batch is taken in order.
- The arrival could end the older move. A late repeat of that arrival would then end the message's next move before it was made, and lose it.
- Every page could ask the targets. Then no queue could be listed while its dead-letter queue is down.
