# Bursts of small changes ran nodes out of heap

**Fixed.**

**Found by** an independent tester of tenants and budgets, in two forms: thousands of `TagQueue` calls on one queue with large tags, and 30 workers that create again a dead-letter queue of 7,000 sources.

**Cause.** A change was charged its request's size, but built copies of its queue's whole entry. All racers but one conflicted and began again, so N calls made N² writes.
Each creation began a write for every source at once.

**Fix.** `Turns` lines changes up before they build anything: on each loop one for a queue, and 256 KiB for an account. A turn that comes too late to finish gets 503.
Sources are mended 128 at a time, in turns too, so a second caller finds the work done. A change of a dead-letter queue walks its sources only if its parts have changed.

**Test.** `ChangeBurstTest`. Its three cases failed with the turns taken out. `DeadLetterWalkTest` fails if every change walks the sources.

**Cost.** One loop changes one queue at the pace of three commits a change. Not timed.
