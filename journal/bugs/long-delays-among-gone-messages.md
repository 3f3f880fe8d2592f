# Many long delays among gone messages count as old

**Fixed.** The figures were too high, so an alert could fire for nothing.

**Found by** an independent test of metrics. With one node of three down, 2,000 long delays alternated with 2,000 dead letters. 17 s after they fell due, the oldest age was 918 s, and 976 counted as nearing retention. With 100 pairs both were right.

**Cause.** The stream's index of starts keeps moved messages while a node is away. Past 256 steps [`OldestStart` believes that index](age-of-a-gone-message.md), so the age is that of a gone message.
That age lets [the count near retention](long-delays-counted-as-old.md) run, which takes all past its 1,024 steps for old.

**Tried.** Answering with the oldest live message that the walk had met hid a stuck one, and was undone earlier.

**Fix.** Both walks go on over several turns (`LongWalk`), at 2,048 steps a turn for a shard. Counts, scrapes and the history wait for them. The count near retention takes a step for each run of woken messages, not for each one.

**The same mistake elsewhere.** With no node down, that count was too high once over 1,024 long delays had ended among messages that really were old.

**Cost.** Such a count or scrape can take half a second longer. By arithmetic that allows a million steps at most. It was not measured on real nodes.

**A walk that is not through by then** gave the high figure at first. With 500 censuses sharing the shard's steps, some counted 5,744 near retention where 3,000 were.
Now the figure is left out: of a count, of the node's metrics for that queue and its shard, and of the open period in its history. A tenant's scrape lacks that part, as it does any that is slow. The history's own round has no caller, and waits.
Before version 9 a count cannot say "unknown", and is repeated. To fail the count always would have cost programs the depth, for a figure that few ask for.
`CensusTest.endedLongDelaysAreYoungHoweverLongTheyTakeToSort` demanded the exact figure from all 500. It now takes that or none, and fails on the high one.

**Tests.** `CensusTest.longDelaysAmongManyGoneMessagesAreYoungWhenTheyEnd` and `manyLongDelaysThatEndAmongOldMessagesAreNotCountedWithThem`, which both failed before.
