# Many long delays among gone messages count as old

**Open.** The figures are too high, so an alert can fire for nothing.

**Found by** an independent test of metrics. With one node of three down, 2,000 long delays alternated with 2,000 dead letters. 17 s after they fell due, the oldest age was 918 s, and 976 counted as nearing retention. With 100 pairs both were right.

**Cause.** The stream's index of starts keeps moved messages while a node is away. Past 256 steps [`OldestStart` believes that index](age-of-a-gone-message.md), so the age is that of a gone message.
That age lets [the count near retention](long-delays-counted-as-old.md) run, which takes all past its 1,024 steps for old.

**Tried.** Answering with the oldest live message that the walk had met hid a stuck one, and was undone earlier. Nothing else was tried. Higher bounds would only move the limit; a walk that goes on over several turns could end it.

**Test.** `CensusTest.longDelaysAmongManyGoneMessagesAreYoungWhenTheyEnd`, marked `@KnownBug`. It gets an age of 1,005 s and a count of 976.
