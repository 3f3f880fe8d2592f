# A client with no key shut out every tenant's sends

**Fixed.**

**Found by** an independent tester of tenants' isolation. About 150 connections that stopped in the middle of a body got every 4 KB send refused, for as long as they were renewed.

**Cause.** A signature covers the body, so a half-read request has no tenant. Such requests could take all of the memory for requests, and kept it for 10 s. The newest request was the one refused.

**Fix.** `Uploads` knows the half-read requests that are large, or all of them while memory is scarce. Once half of the budget is spent, those that have stalled give way. At first the oldest did, which [cut honest uploads off](honest-uploads-cut-off.md).
Half-read heads made the same mistake, and go the same way.

**Test.** `ConnectionTest.requestsThatStopHalfwayGiveWayToOthers`, with and without a proxy. Both failed before. The finder's script passes at 4,096 and 256 MB, beside 1,600 such connections.

**What went wrong on the way.** That script first passed for no good reason: its hostile thread died, as `select` cannot watch a descriptor above 1,023, which the fix made it reach. The run above used `poll`, and checked that the thread lived.
`halfReadHeadsCountAgainstTheBudgetUntilTheirConnectionsClose` demands that the newest head be the one refused. We changed it to suit the first fix, and put it back with the second: it had been right.

**Cost.** An honest upload that stalls for a second can get 503 when half of the budget is spent and half-read requests hold over a quarter. A request of over 32 KB that comes in pieces takes a lock for each piece.
