# `tideq forward` posted jobs that were purged

**Fixed.**

**Found by** two testers (models). An owner stopped a handler, purged its bad jobs, and started it 45 s later. It got a purged job.

**Cause.** The command dropped the refusals of its renewals, since a handler may delete a message itself. That reason does not hold before the handler has seen the batch.

**Fix.** Each try at a post follows a renewal, and takes only messages for which that succeeded. FIFO successors of a refused one are given back. To read the periodic renewals would have left a window of 15 s.

**Tests.** `ForwardTest.jobThatIsPurgedWhileItsHandlerIsDownIsNeverPosted`, and two in `WorkerTest`.

**Cost.** Each try costs a call, so a handler that is down is tried every 5 s, and no longer each second.
