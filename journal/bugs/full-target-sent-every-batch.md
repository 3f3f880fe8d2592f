# A full target was sent a whole batch of moves every second

**Fixed.**

**Found by** an independent review of the caveats, by reading.

**Cause.** A refused batch was read and sent again after a second, whatever the reason.

**Fix.** After a refusal for room, one message is sent each second until one is taken.

**Test.** `MoveTargetsTest.fullTargetIsOfferedOneMessageAtATimeAndGetsAllOnceItHasRoom`, which saw 100 messages in 10 s before.

**Cost.** One more round trip when room returns.
