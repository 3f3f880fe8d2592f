# One throttled receive ended a Celery worker

**Fixed.**

**Found by** a tester (a model). A tenant passed its quota of requests for a moment. Its worker logged "Unrecoverable error: HTTP 403 RequestThrottled", and exited or ran no more jobs.

**Cause.** kombu makes its receives itself, and bears only 408 and 5xx. They have no invocation ID, so they got SQS's own 403, where a call with an ID gets 503.

**Fix.** Every throttled receive gets 503, with the same code. Other calls with no ID keep the 403, which tells them that they did nothing.

**Test.** `KeysAndQuotasTest.aThrottledReceiveGets503InBothProtocols` failed before.

**Not followed.** By reading, the 403 of `OverLimit`, at the limit on messages in flight, ends such a worker too.
