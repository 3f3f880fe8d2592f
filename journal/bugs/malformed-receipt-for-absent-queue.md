# A malformed receipt for an absent queue got 404, not 400

**Fixed.**

**Found by** an independent tester of the API, against answers recorded from AWS.

**Cause.** The receipt was judged while the request was read, before the queue was looked up.

**Fix.** It is judged where a receipt of another queue is, once the route is known.

**Test.** `QueueUrlTest.anAbsentQueueIsReportedBeforeAMalformedReceipt`. It failed before.

**Cost.** None.
