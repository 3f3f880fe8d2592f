# A node that was suspended just after its start failed a call on another

**Open.** Calls fail, and nothing is lost. It has not been shown on real processes.

**Found by** the simulator: seed 4000088 once broke its bound on stalls.

**Trace.** The seed passes on the commit that reported it, which had been rebased. It fails again on `67090756` with `4921731d` and `c4eb9dcb` on top.
Node 3 restarts at 52.14 s, deaf, and is suspended from 52.89 to 56.93 s. Its first frames carry a count of its own that is 4.04 s behind, so `ClusterClock.merge` makes a gap on all nodes. Node 1 drops a send 1 ms later.

**Cause.** Counts that disagree do not say who slept. A frame that is behind is now dropped at first, but the sleeper then hears one that is ahead, and brings the gap itself.

**An attempt, undone.** We made no gap if the younger count is the one behind. But if two nodes sleep for 8 s, and a third then restarts and sleeps for 12 s, it too is 4 s behind. A call of 21 s then passed for one of 13 s, and could have run.

**Tests.** In `SuspendedAtStartTest`, `itsWakingFailsNoCallOfANodeThatRanThroughout` is expected to fail, and `itHidesNoShorterSleepOfTheOther` fails with that attempt.
