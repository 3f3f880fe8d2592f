# One slow clock and a rolling restart gave resends 503 until their ID expired

**Fixed.**

**Found by** a tester (a model), on 0.4.0. One clock of three was ten minutes slow. From that node's restart on, resends got 503, and a client that kept trying stored its message again.

**Cause.** A count of shared time is named by the time of day at which its first node started, and of two counts the lower name prevailed. So the slow node's new count replaced the cluster's, as if all nodes had been down. The key's age then rested on wall clocks alone, and its reading had had only two.

**Fix.** A count that has run for over 3 s longer prevails.

The plain rule, "the longer one wins", was turned down on paper. Each side sees the other's length less a frame's delay, so two counts of nearly one length may both hold on for ever. And 0.4.0 still yields to the lower name, so in a rolling upgrade each build would keep another count.
Only the low 24 bits of a name are part of shared time. So the longer count lowers its name by a multiple of 2^24, until it is below the newcomer's. No moment changes its meaning, the lowest name still has the last word, and 0.4.0 follows.

**Test.** `ReusedDedupIdTest.oneWrongClockChangesNothingInARollingRestart`. No earlier test could show it, since a simulated start set the clock right.

**Cost.** None measured. Two counts whose first nodes started a multiple of 4.7 hours apart, to the millisecond, pass for one. Their shared times already did.
