# Repeats of a lapsed receipt starve a removal by ID

**Open.** No fix has been tried. It came with [the fix that lets a refusal leave the revision alone](refused-receipt-changed-the-revision.md). 0.3.0 fails the removal too, but at once and with 400.

**Found by** an independent test of that fix, on real processes.

**How it showed.** Threads repeated one lapsed FIFO receipt in a tight loop. `DeleteMessageById` at the right revision waited 10 s and got 503: in 3 of 3 runs with 16 threads, and in 1 of 3 with 8. With up to 2 it took under 0.1 s.

**Cause,** from reading. Each refusal still writes the record, so the removal's swap loses every race and starts again.

**What could be tried.** Refusals could wait while a removal has reserved the message. Or a refusal could skip its write if a committed one has already shut out its earlier attempts.

**Test.** `RemovalTest.aRemovalGetsThroughWhileALapsedReceiptIsRepeated` is expected to fail.
