# The oldest age was that of a message which was gone

**Fixed.**

**Found by** an independent test of long delays. The age stayed at 15 minutes for a second after a delete, and after a move for as long as a node was away.

**Cause.** After a long delay a queue's first message need not be its oldest, so the age came from the stream's index of starts. The stream does not know what became of a message until its body is released.

**Fix.** `OldestStart` checks the index's answer against the view. If that message is gone, it walks from one older live message to the next.

**Limit.** The walk stops after 256 steps, so that a count takes bounded time, and believes the index for the rest. The age can then be too high.
It first answered with the oldest live message that it had met. An independent test saw the age of a stuck message fall from 889 s to 1 s so, which would silence an alert: see `theAgeMissesNoMessageBehindManyThatAreGoneButKept`. Retention still uses the index alone, which errs toward looking early.

**Test.** `LongDelayTest.theAgeIsNotThatOfALaterMessageWhichIsGone` fails on 0.3.0.
