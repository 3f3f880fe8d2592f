# Many long delays among gone messages count as old

**Fixed in part.** The figures were too high, so an alert could fire for nothing.

**Found by** an independent test of metrics. With one node of three down, 2,000 long delays alternated with 2,000 dead letters. 17 s after they fell due, the oldest age was 918 s, and 976 counted as nearing retention. With 100 pairs both were right.

**Cause.** The stream's index of starts keeps moved messages while a node is away. Past 256 steps [`OldestStart` believes that index](age-of-a-gone-message.md), so the age is that of a gone message.
That age lets [the count near retention](long-delays-counted-as-old.md) run, which takes all past its 1,024 steps for old.

**Tried.** Answering with the oldest live message that the walk had met hid a stuck one, and was undone earlier.

**Fix.** Both walks go on over several turns (`LongWalk`), at 2,048 steps a turn for a shard. Counts, scrapes and the history wait for them. The count near retention takes a step for each run of woken messages, not for each one.

**The same mistake elsewhere.** With no node down, that count was too high once over 1,024 long delays had ended among messages that really were old.

**Cost, and what remains.** Such a count or scrape can take half a second longer. After that it answers with the high figure, so that one queue cannot fail a node's scrape.
By arithmetic that allows a million steps at most. It was not measured on real nodes.
`CensusTest.endedLongDelaysAreYoungHoweverLongTheyTakeToSort` is marked as a known bug. It has 500 censuses share the shard's steps, and some count 5,744 near retention where 3,000 are.

**Tests.** `CensusTest.longDelaysAmongManyGoneMessagesAreYoungWhenTheyEnd` and `manyLongDelaysThatEndAmongOldMessagesAreNotCountedWithThem`, which both failed before.
