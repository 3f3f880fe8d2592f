# A large `GetMetricData` on a wide queue can fail, and get other tenants' sends refused

**Open.** No fix was tried.

**Found by** a tester (a model), on unchanged processes of 0.4.0.

**How it shows.** 497 queries failed for a queue of width 64 on idle nodes of 256 MB. Under 16 such callers, 1 to 3% of another tenant's sends got 503.

**Cause.** `ShardCalls.ask` charges the whole request to each part's call: 11 MB for a request of 88 KB in the test. `Window.points` also merges every part again for each query, in one turn of the loop, which the test does not show.

**A fix to try.** Charge a request once. Sum the parts once, as the tenant's `CostlyWork`.

**Test.** `WideQueueTest.aRequestForMetricsPinsItsBytesOnceAndNotForEachPart`, expected to fail.
