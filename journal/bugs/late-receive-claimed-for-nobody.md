# A late receive claimed jobs for nobody

**Fixed.**

**Found by** an independent tester of the clients, just after [our fix for unnumbered repeats](dotnet-unnumbered-repeats.md) had widened it: 100 of 100 jobs stayed hidden for a timeout.

**Cause.** One flag meant both "look for an earlier claim" and "this is the client's retry". First attempts of .NET, PHP and Ruby now had it, as a router's own repeats always did.
So they were let in after their retries, and their plain polls pushed every tenant's real retries out of the shard's memory.

**Fix.** A receive carries its client's attempt number. The shard keeps only numbers above 1, and refuses lower ones.

**Test.** `RetriedReceiveTest.lateAttemptClaimsNothingThoughItMayBeARepeatAndOthersHavePolledMeanwhile` failed before.

**What that missed.** A shard kept only its last 1,024 retries. They are now [dedup keys](../retried-receives.md#remembering-retries), and `lateAttemptClaimsNothingAfterManyOtherRetries` makes 100,000. Two attempts with one number still have no order.

**Cost.** One byte a receive.
