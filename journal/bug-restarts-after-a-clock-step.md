# After one step of all clocks, every restart of a node failed calls on the others

**Fixed.** One restart still does so after a step forward of over 10 s, and any within 15 s of a step.

**Found by** an independent tester of the core. All wall clocks were stepped by 2 s, once. At each later restart of a node, the others closed their client connections and failed 204 to 296 sends.

**Cause.** When two counts meet, `ClusterClock` asks whether they agree on the time of day, since a sleeper does not. It compared the time of day at each process's start plus the time since. That follows no step, so the old processes disagreed with every new one.

**Fix.** Frames also carry the present time of day, and the sum of its forward steps, which `TimeOfDay` watches for. If only the present times agree, each side leaps by that sum, once. A leap ages the calls under way by no more than the step, and fails none.

**Why not compare only the present times,** as the tester suggested. A guest's wall clock is often set right as it wakes. It then agrees with a restarted peer's, and the sleep would be hidden. To the node, a step forward and such a sleep are the same history, so it must allow for the sleep.

| Case | Why it is still a gap |
|---|---|
| Steps forward of over 10 s | A sleep that long fails every call anyway. The gap settles the steps, so the next restart is free. |
| A step in the last 15 s | A clock that was fast steps by less than was slept, or backwards. No held call outlives those 15 s. |

**What is weaker.** A sleeper's wall clock was fast by at least its sleep less 10 s, and is set right on waking. It then meets only restarted peers, and those over 15 s later. It keeps its client connections, so a request that a client's kernel repeats that late can run.
Before, that took a clock that was fast by the sleep's length to within 1 s. The node sees the same as after a step of all clocks, so no rule that makes those restarts free can tell them apart.

**Tests.** In `ClusterClockTest`, `restartsAfterAStepOfAllClocksCostTheOthersNothing` and `aLongStepForwardCostsOnlyTheFirstRestartAfterIt` fail with the old rule.
`aWallClockThatIsSetRightOnWakingHidesNoSuspension` and `aShortSleepThatOnlyAWallClockShowedIsCountedByAllSleepers` fail if only the present times are compared.

**Cost.** 16 more bytes and one reading of the wall clock for each frame (peer protocol 6). The effect on throughput was not measured.
