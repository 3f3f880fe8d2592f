# After a short cut a node judged by two clocks of four

**Fixed.**

**Found by** the simulator, whose seed 4321186 failed `KEEPS_SERVING` with all four nodes up and one clock six days ahead. A review traced it.

**Cause.** `WallClocks` drops all peers when its view is over 3 s old, and notes a peer again only if that was last heard over 3 s ago. A view can be a second older than the last frame, so after a cut of 2.6 s only the first peer to speak was in it. The others got in only by chance, as the first to speak once the view was a second old.

**Fix.** A peer that is dropped counts as never heard.

**Test.** `WallClocksTest.everyPeerCountsAgainAfterAShortCut`. The seed itself ran on version 8, so it now takes another course.

**Cost.** None.
