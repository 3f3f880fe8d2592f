# A replayed receive hid a message for over 12 hours

**Fixed.**

**Found by** an independent tester, who read it in the code.

**Cause.** A replay starts the timeout again, and did not look at the limit that a change of visibility obeys.

**Fix.** Both now use the record's `latestUntilMillis`.

**Test.** `RetriedReceiveTest.replayHidesNoLongerThanTwelveHoursFromTheReceive` fails without the limit. It was not run on real processes.

**Cost.** None.
