# `tideq forward` brought failed jobs back too early

**Fixed.**

**Found by** two testers (models). A job whose handler had asked for 600 s ran three times in 4 s. On a queue with a timeout of 12 hours, a failed job came back after a minute. Both became dead letters.

**Cause.** The command set the queue's timeout, as read at its start, on every failed message, and ignored the answer. Twelve hours from the failure is past the limit of 12 hours from the receive. Renewals overwrote a handler's timeout too.

**Fix.** It asks for at most what is left of the 12 hours, reports a refusal, and reads the queue's timeout each minute. It [leaves a handler's own timeout alone](../leases-in-forward.md#a-handlers-own-timeout).

**Tests.** `ForwardTest.handlersOwnTimeoutStandsThroughRenewalsAndAFailure` and `handlersShorterTimeoutStandsToo`. `WorkerTest.aFailedJobReturnsAfterTheQueuesPresentTimeoutOrWithinTwelveHours`.
