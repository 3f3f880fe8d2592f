# A retried receive with a timeout of 0 got other messages

**Fixed.**

**Found by** an independent check of recorded calls: 18 messages, in a cluster with an added master key.

**Cause.** Such a receive claims for 5 s, decrypts, and releases what it can read. That release was an ordinary change of visibility, and any such change ends a replay, since it proves that a worker has the receipt.

**Fix.** The release has a stamp of its own, `AttemptStamp.OF_ITS_RECEIVE`. It keeps the attempt, and is refused once a worker has changed the lease. A leader of 0.3.0 takes it for a plain release, so nothing is gated, but under such a leader the replay still ends.

**Cost.** None.

**Test.** `UndoneReceiveTest.aReceiveThatHasReleasedItsOwnClaimIsReplayedUntilItsWorkerChangesIt`.
