# The AWS CLI retried a purge just as its lock-out ended

**Fixed** for the clients whose defaults did it. A client that sends no ID and waits longer than its lock-out meets one of the [limits](../../docs/guarantees.md#retries).

**Found by** an independent reviewer of the promises. The manual had it as a limit. `DeleteQueue` and a shorter retention had the same lock-out.

**Cause.** With no invocation ID the lock-out was SQS's 60 s. The CLI and old boto3 wait 60 s for an answer, and the SDK for JavaScript 2 waits 120 s.

**Fix.** Those clients, known by `User-Agent`, are locked out for 315 s. They use a reserved attempt number, so older log entries apply as they did.

**What cannot be fixed.** A retry with no ID is the same bytes as a new call. If every such call were refused for ever, a queue could be purged only once. `LatePurgeTest.aPurgeWithNoIdIsANewCallAfterItsLockOut` shows it.

**Test.** `RetriedPurgeTest.aLockOutWithNoIdOutlastsTheClientsOwnRetries` failed for all three before.

**Cost.** With those clients a second purge of a queue that is not empty, or a second deletion of a name, is refused for 315 s, not 60. Newer releases send an ID, and are never held up.
