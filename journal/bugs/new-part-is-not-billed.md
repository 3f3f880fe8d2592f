# An old queue that is widened onto an unused shard is not billed for its first messages there

**Open.** No fix was tried.

**Found by** a tester (a model), on unchanged processes of 0.4.0.

**How it shows.** `sent` stayed at 3,482 for 3,610 stored messages.

**Cause.** `UsageMeter.advance` writes no marks for a shard with no queue. With none, `ShardMarks.advance` takes a part of a queue that is over a day old as already billed.

**A fix to try.** Write empty marks at a shard's first round, and in `AddShards`. That is small, but adds writes to every cluster's start, and there was no time to run the suites that would notice.

**Test.** `UsageMeterTest.anOldQueuesFirstMessageOnAnUnusedShardIsBilled`, expected to fail.
