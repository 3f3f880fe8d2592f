# In an outage CloudWatch answered 200 with no values

**Fixed** for a call whose queries all fail.

**Found by** a tester (a model), on unchanged processes of 0.4.0.

**How it showed.** `GetMetricData` gave its only query the status `InternalError`. By its source, KEDA ignores the status, and scales the workers away.

**Cause.** A dead shard failed only its own queries, however few others there were.

**Fix.** A call that can serve none of its queries gets 503. One that can serve some answers as before, so one dead shard empties no dashboard.

**Test.** `ShardNeedsTest`, through the action's row in the manual.
