# With no invocation ID, a change that the network held undid a newer one

**Fixed.** The fix refuses some new changes.

**Found by** an independent tester, in recorded runs and by a script. A change of visibility was held for 6 s before it reached a node. It shortened an acknowledged lease of 600 s, and a second worker got 6 of 6 jobs.

**Cause.** A change was dated by its arrival at a node, and with no ID nothing else tied it to its retry.

**Fix.** One thing does: both ask for the same timeout. A lease now keeps the timeouts that it has been changed to. A change whose call cannot be traced gets 503 if it would shorten the lease to one of them,
until the lease has been left alone for 315 s. The whole rule is in `ReceiptUse.mayBeOvertaken`.

**Rejected.** Ordering by the signed times, which are by the client's clock.

**Tests.** `LateChangeTest.changeWithNoIdThatTheNetworkHeldDoesNotUndoANewerOne` failed before. `changesWithNoIdAreMadeUnlessTheyShortenALeaseToAnEarlierTimeout` holds the other side.

**Cost.** With no ID, a worker that sets 30 s, 600 s and then 30 s again gets 503 for the last, and keeps its 600 s. Any other timeout is set. `newChangeWithNoIdShortensALeaseToAnEarlierTimeout` is expected to fail. A changed lease's record grows by about 13 bytes.

**A held extension after a release** hid the message again, and we called that unfixable: to refuse an extension could let a live worker's lease lapse. But after a release there is no lease to lose.
So one sign of lateness now refuses it, as it does a shortening. `extensionWithNoIdThatTheNetworkHeldDoesNotUndoARelease` failed before. With no ID, a worker that releases a message cannot hide it again for a timeout that it has used.

**What cannot be fixed.** Each of these is the same bytes as a new call.
- A held extension of a lease that was not released is made. To refuse it would let a live worker's lease lapse, while to make it only delays the message.
- A held change is made if no attempt at it was. Its caller never had an answer, so it may take effect at any time.
