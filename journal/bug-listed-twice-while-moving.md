# A message that went round a cycle during its own move is listed twice

**Open.** `CycleListingTest` shows it.

**Found by** a developer, by reading, while fixing [the plain case](bug-listed-twice-in-a-cycle.md). Simulated shards then showed it.

**Cause.** A message stays in flight in its source until the target's answer arrives. If that answer is lost, and the target sends the message back as its own dead letter,
the source holds it twice until the first move is tried again and answered. A listing shows both. Only the newer can be received.

**Fixes that were weighed, and not written.**

- The source could refuse a message that is still leaving it. Two queues could then wait for each other, since a batch is taken in order.
- The arrival could end the older move. A late repeat of that arrival would then end the message's next move before it was made, and lose it.
- A listing could leave out a moving message that has a later copy. That is safe, but takes a search of the queue for each such page, across all parts of a wide queue. It is the one to try.
