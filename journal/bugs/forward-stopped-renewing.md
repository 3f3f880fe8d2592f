# `tideq forward` stopped renewing a long job

**Fixed.** No release had it: it came with [the new leases](../leases-in-forward.md).

**Found by** a tester (a model), with no fault. With a lease of 3 s, a handler asked for 10 s more after 70 s, and worked on. Its FIFO job then ran twice at once.

**Cause.** A batch's renewals are attempts at one call, and a node counts attempts only to 127. After that each renewal looked like a repeat, which is refused once anyone else has changed the lease. We knew of the limit, and guessed wrongly that it only let the handler's timeout stand. The tests' fake nodes kept no stamps.

**Fix.** A new call begins after attempt 127.

**Cost.** The new call's first attempt is not guarded, so it replaces a timeout that the handler has set by then. That takes a job of 21 leases, or 32 minutes by default, which is past the default `--timeout-seconds`. To keep attempt 127 until it is made would spare that timeout, but after a lost answer it would be refused for ever, as before.

**Test.** `WorkerTest.renewalsGoOnAfterAHandlersOwnTimeoutHoweverLateItIsSet`. The fake nodes now keep stamps. `aHandlersOwnTimeoutStandsThroughAnyNumberOfRenewals` shows the cost, as a known bug.
