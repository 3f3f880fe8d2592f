# A quota starved deletes, so finished jobs ran again

**Fixed.**

**Found by** a tester (a model). Under 100 KB a second, `tideq forward` ran 50 jobs of 200 KB 100 times, with no fault.

**Cause.** A receive's answer is charged afterwards, and can leave a debt of minutes. The gate throttled every call meanwhile, and idle workers' receives won the race when it was paid. The command gave a delete up after a minute, and took that for success. The quotas of requests and connections had the same flaw: polls could take all of either.

**Fix.** A call that would be throttled is first looked at. A delete or a change of visibility passes a debt of bytes, has 10 s of credit on requests, and as many connections again. It is still charged, so receives and sends repay it. The command [never gives a delete up](../leases-in-forward.md#deletes).

To exempt those calls altogether was simpler, but a loop of deletes would then have had no limit. Credit for each message received would be exact, but the receive and the delete may come through different nodes.

**Tests.** `KeysAndQuotasTest.noQuotaKeepsAWorkerFromFinishingItsJob`, for each quota, and `aFloodOfDeletesGetsOneBurstAndThenTheQuota`. `WorkerTest.aDeleteIsNeverGivenUpAndNoWorkerReceivesMeanwhile`.

**Cost.** An admitted call does no more work. A throttled one in the Query protocol is parsed, if it has at most 8 KB. A flood of deletes gets a burst of 11 s of the quota of requests, and the quota of bytes does not stop it.
