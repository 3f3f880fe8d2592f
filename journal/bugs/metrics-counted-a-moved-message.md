# Metrics counted a message that its target had deleted

**Fixed.**

**Found by** reading the manual against the promises: it admitted that a moving message could count in both queues. It was never seen on real processes.

**Cause.** A target has a moved message before its source hears of that. Counts, listings and reads ask the target (`Departed`). A tenant's metrics read the view alone.

**Fix.** They ask too, and leave what has arrived out of the messages in flight, those nearing their retention, and the oldest age.

**The same mistake elsewhere.** A count left such a message out, but still gave its age.

**Not taken.** Failing the call when a target is silent, as a count does. One call reads up to 2,048 queues, and a silent target takes 3 s of a scrape's 3.5. So that queue alone is left out, after a second, and shows as `up` 0.

**Cost.** A scrape takes that second longer while a batch to a silent shard is in doubt, and lacks that batch's source.

**Left as it is.** The operator's census and the samples of a queue's history still read the view alone. `stored_bytes` includes a moved body for as long as its source keeps it.

**Tests.** `LeavingMessagesTest.letterThatItsTargetHasDeletedIsInNoMetric` and `silentTargetCostsOnlyItsSourceItsMetrics`.
