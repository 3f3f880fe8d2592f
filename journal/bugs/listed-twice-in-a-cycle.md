# One listing had an ID twice

**Fixed.**

**Found by** an independent tester of dead letters and redrives, with two queues that were each other's dead-letter queue.

**Cause.** A message went round between two pages. It kept its ID and got a new place, and a page token is a place.

**Fix.** The token also holds the part's newest message at its first page. Dead letters past that are left out. They were not in the queue all along, so no promise needs them. Older tokens still work.

**Test.** `DeadLetterTest.aMessageThatGoesRoundACycleBetweenPagesIsListedOnce` failed before. The tester's script and its control pass.

**Cost.** A longer token.

**Fixed later.** [A message that goes right round during its own move](listed-twice-while-moving.md).
