# With no ID, a slow client's change gets 503 after a faster client made the same one

**No fix is possible.** The answer is not wrong: it is 503, and the call has no effect.

**Found by** an independent tester, by reading. `RetriedChangeTest.aChangeWithNoIdWaitsUntilItsClockReachesThatOfAnEqualOne` shows it.

**When.** Two clients of one account, with no invocation ID, ask for the very same change, and a third change has undone it in between. The second is refused until its clock reaches the second in which the first signed.
That is at most 60 s, or 315 s for a client that is slow to retry: notes further apart do not match. If the setting is still as asked, the call succeeds.

**Two histories.** In both, a request signed at 12:00:30 sets a value and is answered, another call changes it, and then an equal request arrives that was signed at 12:00:00.

1. The last is the first attempt at the answered call, which a proxy held up. Making it would undo a change that followed that call's answer.
2. It is a new call from a client whose clock is slow.

A node gets the same bytes at the same times. It must not make the change in the first, so it cannot in the second. A 503 is true in both. A test that demanded success was marked as a known bug, and is gone, since no build could pass both it and the one above.

**What to do.** Keep clients' clocks in step, or send an invocation ID.
