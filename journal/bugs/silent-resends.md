# The SDKs for PHP and Kotlin stored a send twice when a node died

**Fixed.** Trusting Kotlin's ID, as below, lost its clones' messages. Its repeats and those of old PHP [are now refused](two-sends-one-stored.md).

**Found by** an independent tester of the clients, with the real SDKs behind the shipped HAProxy: duplicates in 3 of 4 kills.

**Cause.** libcurl and OkHttp repeat a request by themselves when a kept connection closes unanswered. The SDK never hears of it, so the repeat says `attempt=1`.
Both SDKs' IDs counted as doubtful, and under a doubtful ID two first attempts are two messages.

**Fix.** `Sdk` now says what each client's headers prove, from its generator:

| Client | Its ID | Verdict |
|---|---|---|
| PHP 8.2 and later | MD5 of the host, the microsecond and `uniqid`'s entropy. Under `strace`, 100 calls made 103 `getrandom` calls on 8.2.37 and 105 on 8.5.9, and three forks of 8.2.37 drew different values. | Unique |
| PHP before 8.2 | The same, but one `getrandom` in all on 7.4.27 and 8.1.13: the entropy comes from a generator in the process. | Doubtful |
| Kotlin (smithy-kotlin 1.6.12) | `kotlin.random.Random`. A JVM does not fork, but a checkpoint copies that generator. | Trusted for sends alone, [since 0.3.0](../a-retry-undoes-nothing.md). |
| Kotlin on Lambda | The same, and SnapStart starts many processes from one checkpoint. | Doubtful |
| Java 1 (1.12.780) | One `java.util.Random` for each client. Its HTTP client makes no silent repeat. | Doubtful, as before |

**What cannot be fixed.** Two copies of a generator that send equal messages in one second make the same bytes as one request and its silent repeat.
The first history needs two messages and the second one. A 503 only postpones the choice to the SDK's retry.
So for each client we must pick the likelier history. Old PHP and Kotlin on Lambda can still be stored twice. Kotlin elsewhere now has the opposite risk: processes
restored from one checkpoint, sending equal messages in one second, are merged. We took that, since it needs checkpoints and equal bodies, while the duplicate needed only a node's death.
The released manual told all these users to set a dedup ID, which avoids both.

**Wrong guess.** We took `uniqid` to have used the kernel since PHP 8.1, the SDK's minimum, and nearly trusted every PHP. Running it showed otherwise.

**Tests.** `RetriesTest.aSendThatItsHttpClientRepeatsAsAFirstAttemptIsOneSend` failed for both before.
The tester's script, which has libcurl repeat each SDK's headers, passes. The real SDKs were not run again.

**Cost.** Every receive of PHP now looks for an earlier claim first, as [.NET's](dotnet-unnumbered-repeats.md) does.

**The fix missed a case at first.** An independent tester of it found that older releases of the SDK for PHP write `lang/php/8.2`, not `lang/php#8.2`, and so still stored the send twice. Either is read now, and `SdkTest` has both.
