# On a wide queue a long poll outlived its retry

**Fixed.**

**Found by** an independent tester of [our fix for late receives](late-receive-claimed-for-nobody.md): after a node's pause of 2 s, 7 and 13 of 20 jobs were claimed for nobody.

**Cause.** Only the parts where a retry asked to claim noted its number. The first attempt waited in its gateway, and later took a turn at another part.

**Fix.** The retry's search for an earlier claim, which goes to every part, carries its number. Each part ends the earlier attempts before it looks.

**Test.** `RetriedReceiveTest.retryThatOnlyLooksForItsClaimInAPartEndsItsEarlierAttemptsThere` fails without it.

**Cost.** One byte a search. A retry takes one of a leader's 1,024 places in each part.
