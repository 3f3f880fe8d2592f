# A leader that slept while its peers restarted misjudged the age of dedup IDs

**Fixed.**

**Found by** a tester (a model), by reading `WallClocks`. One machine is frozen with its wall clock while the others are down. They start again, and it wakes. Its count is the oldest, so all take it, and it lacks the outage.
The sleeper has seen no step and no silence, so it did not ask the wall clocks, though two of three were right.

**Wrong guess.** That any such run would drop sends. In the first on real processes, the others had served for 20 s before the sleeper woke. Log time had then run further than the count, which reads as "unknown": resends got 503 from 266 s on, and nothing was dropped. In the second, the others had no majority before it woke. The shard that it led then gave 92 new sends an old ID. With the fix that run gave none.

**Fix.** Counts that meet and disagree on the time of day already leave a gap. A gap now ends the time for which a node trusts its count alone. After one, the middle wall clock counts too, which one wrong clock cannot move.

**Test.** `ReusedDedupIdTest.aLeaderThatSleptWithItsWallClockWhileTheOthersRestartedCountsTheirTime` got the old ID before.
