# boto3 did not retry a throttled publish

**Fixed** in 0.4.0.

**Found by** comparing public reports of SNS's errors with ours, and then with boto3 on a real node.

**Cause.** Every service answered with SQS's `403 RequestThrottled`. boto3's default mode retries that code only for SQS.

**Fix.** SNS and STS answer `400 Throttling`, with the headers that say when to retry. A marked retry still gets 503, which every SDK retries. Metrics count all of them as `RequestThrottled`.

**Test.** `KeysAndQuotasTest.theOtherServicesThrottleWithTheCodeThatAllSdksRetry`.
