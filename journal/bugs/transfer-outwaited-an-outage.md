# An outage of the source made a transfer reorder a group

**Fixed.**

**Found by** an independent test of transfers, with a `maxReceiveCount` of 1. The source was down for 12 s while a rerun waited for the killed run's leases. It exited with 0, and the target had 10..29, 0..9. A node that died amid a receive and stayed away for 35 s cost the order too, which it did not in 0.3.0.

**Cause.** The wait was 35 s by the command's clock, but leases stand still in an outage. Messages still in flight were then skipped, the next receive made them dead letters, and they were fetched back last.

**Fix.** Only seconds in which the source answers count, and the wait is no longer taken as proof. If the listing still shows a used-up message under a lease as short as a transfer's, it waits for that message. After 35 s more, a FIFO transfer names it and fails, with no receive made.

**The same mistake elsewhere.** A FIFO group also went on while its noted dead letters were held by a consumer, or their queue was down. Both now fail and name them.
A dead letter that is fetched back after this run has moved others is named too, since it may have been overtaken.

**Tests.** In `InterruptedTransferTest`, `aRerunKeepsTheOrderThoughTheOldLeasesOutlastItsWait` and `aGroupDoesNotGoOnWhileAConsumerHoldsItsDeadLetters`. The other three failures were tried by script only.

**Cost.** A worker that keeps renewing a last receive for 35 s or less at a time stops a FIFO rerun until it is done.

**Not covered.** A worker makes a dead letter of a noted message during one run, that run is killed after the group has gone on, and the next fetches it back. Notes do not say what has overtaken them. The manual asks that workers be stopped first.

## What an independent test of the fix found

**Two regressions,** each of which stopped every rerun of a FIFO transfer.

- A message with no `Revision` was taken to be in flight, but 0.2.0 gives none at all. Its `State` now decides.
- A worker's dead letter that waited for a dead-letter queue that was down was taken for a short lease, and held up all groups. It lists as in flight with no time left. Such a one is now awaited only if it has a note, since no other is fetched back, and so none can come late.

**Tests.** `DeadLettersTest` has both rules. The whole cases need a node of 0.2.0, or five nodes, and were run by script only.
