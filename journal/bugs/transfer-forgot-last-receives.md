# A transfer to a new target left dead letters in silence

**Fixed.**

**Found by** an independent test of clients. A target refused, and was deleted and created again. The same command then exited with 0, while 320 of 500 messages were dead letters of the source. 0.3.0 did too.

**Cause.** The progress was named by the target's time of creation, though half of what it says is about the source. And a first run assumed that nobody had used up a receive before it.

**Fix.** The progress is named by the target's ARN. If that queue is a new one, every note goes back to unsent, and the messages are moved as after any interruption.
Every run that can count the dead letters now compares them at its end. So those of a worker's last receive, or of a transfer to another target, are named, and it exits with 1.

**Tried and dropped.** A first run could move used-up messages by their IDs too. But it would wait 35 s for any worker's lease, and a key with no right to purge would never get past one such message.

**Tests.** In `InterruptedTransferTest`, `aTargetThatWasCreatedAgainGetsTheDeadLettersOfTheRunThatItRefused` and `aFirstRunNamesADeadLetterWhoseLastReceiveWasAnothers`.

**Cost.** At another service, a shared dead-letter queue that grows meanwhile makes a run exit with 1. A first run that cannot count the dead letters still reports only its own lost receives.

## What an independent test of the fix found

**A regression.** A run that left a worker's message in flight kept its progress, for the count. So the next took itself for a resumed one and moved that message by its ID, and a key with no right to purge failed at every run.
The progress now says whether the last run accounted for all its receives. If it did, the next rescues nothing, and names the dead letter.

**A gap.** New dead letters went unnamed in a wide dead-letter queue, whose listing goes by part and not by age, or if as many old ones were deleted.
A first run now saves a hash of each dead letter's ID, and the last names the others. That costs a listing at each end, and up to about 2 MB of progress.

**Test** of both: `InterruptedTransferTest.aRerunNamesAWorkersLastReceiveThoughAnOldDeadLetterHasGone`.

## Where dead letters can only be counted

SQS has no listing, so there it compared totals. It did the same if the listing failed, or there were over 100,000. One old letter that was deleted meanwhile then hid one new one, and the run exited with 0.

No count can tell "nothing happened" from "one went and one came". So a run that may have lost a receive now exits with 1, once, unless that queue is empty or can be listed. Receiving the dead letters to look at them was not tried: it would hide them from their own consumer, and raise their counts.

**Cost.** After any interruption, a transfer from SQS whose dead-letter queue is not empty needs one more run. `aRerunGoesOnThoughItMayNotReadTheDeadLetterQueue` expected 0 there, and now expects that warning. A worker's last receive can still hide behind a deletion, but that letter is not the transfer's doing.

**Test.** `aNewDeadLetterOfAnotherServiceIsReportedThoughAnOldOneHasGone`.
