# A late receive claimed jobs for nobody

**Fixed in part.** It is open beyond a shard's last 1,024 retries.

**Found by** an independent tester of the clients, just after [our fix for unnumbered repeats](bug-dotnet-unnumbered-repeats.md) had widened it: 100 of 100 jobs stayed hidden for a timeout.

**Cause.** One flag meant both "look for an earlier claim" and "this is the client's retry". First attempts of .NET, PHP and Ruby now had it, as a router's own repeats always did.
So they were let in after their retries, and their plain polls pushed every tenant's real retries out of the shard's memory.

**Fix.** A receive carries its client's attempt number. The shard keeps only numbers above 1, and refuses lower ones.

**Test.** `RetriedReceiveTest.lateAttemptClaimsNothingThoughItMayBeARepeatAndOthersHavePolledMeanwhile` failed before.

**What remains.** Two attempts with one number have no order. A shard keeps its last 1,024 retries, and only in memory. `lateAttemptClaimsNothingAfterManyOtherRetries` is expected to fail.

**Cost.** One byte a receive.
