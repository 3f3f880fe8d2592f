# A transfer to a new target left dead letters in silence

**Fixed.**

**Found by** an independent test of clients. A target refused, and was deleted and created again. The same command then exited with 0, while 320 of 500 messages were dead letters of the source. 0.3.0 did too.

**Cause.** The progress was named by the target's time of creation, though half of what it says is about the source. And a first run assumed that nobody had used up a receive before it.

**Fix.** The progress is named by the target's ARN. If that queue is a new one, every note goes back to unsent, and the messages are moved as after any interruption.
Every run that can count the dead letters now compares them at its end. So those of a worker's last receive, or of a transfer to another target, are named, and it exits with 1.

**Tried and dropped.** A first run could move used-up messages by their IDs too. But it would wait 35 s for any worker's lease, and a key with no right to purge would never get past one such message.

**Tests.** In `InterruptedTransferTest`, `aTargetThatWasCreatedAgainGetsTheDeadLettersOfTheRunThatItRefused` and `aFirstRunNamesADeadLetterWhoseLastReceiveWasAnothers`.

**Cost.** At another service, a shared dead-letter queue that grows meanwhile makes a run exit with 1. A first run that cannot count the dead letters still reports only its own lost receives.
