# With commits of over 3 s, receives claimed messages and got 503

**Fixed.**

**Found by** an earlier run with one node out and a slow disk, kept among the [leads](../leads.md). On simulated nodes it shows once syncs take 2 s: a receive waited 10 s and got 503, and its messages stayed hidden.

**Cause.** A proposal was given up as unknown after 3 s. The router then repeated the receive, whose replay wrote again and was given up again, though every write committed. Sends share the limit.

**Fix.** A leader waits 10 s for what is in its own log, for as long as it leads in that term.

**Test.** `SlowShardTest.aReceiveGetsWhatItClaimedThoughEachCommitTakesSeconds` failed before. It was not run on real processes.

**Wrong guesses.** The router's repeats, which in fact join the open call, and elections, of which there were none.

**Cost.** While a leader's followers answer but their disks stall, its calls stay open for up to 10 s, and not 3.
