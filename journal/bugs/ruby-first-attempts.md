# Every first attempt of the current SDK for Ruby was taken for a retry

**Fixed.**

**Found by** an independent tester of the clients, in the SDK's source. With its headers played, `QueueDoesNotExist` and `ReceiptHandleIsInvalid` came as 503, so a worker could not learn that it had lost its job.

**Cause.** Release 3.211.0 numbers its attempts from 0, so we added 1 for every release. Those of 2026 count from 1.

**Fix.** 1 is added only below 3.248.0, the release of the retry code in which we read the new numbering. We could not find the release that changed it, so both sides fail safely.
If it was earlier, those releases get 503 for a refusal, as before. From 3.248.0 on, number 1 is not taken as proof of a first attempt, so a send is matched and a receive replayed with either numbering.

**Not chosen.** Never adding 1 needs no version, but then a first retry of every older release would be refused with a 4xx although its first attempt took effect.

**Test.** `RefusedRepeatTest.rubysFirstAttemptGetsThePlainRefusalAndItsRetryDoesNot` failed for the new release. The tester's script passes. No current release was run.

**Cost.** As for [.NET](dotnet-unnumbered-repeats.md). Ruby's legacy mode already paid it.
