# After one step of all clocks, every restart of a node failed calls on the others

**Fixed in part.** One restart still does so, if it comes within 135 s of a step or the step was over 10 s forward. After a shorter step, it [fails some kinds of call](#open-a-leap-ages-new-calls).

**Found by** an independent tester of the core. All wall clocks were stepped by 2 s, once. At each later restart of a node, the others closed their client connections and failed 204 to 296 sends.

**Cause.** When two counts meet, `ClusterClock` asks whether they agree on the time of day, since a sleeper does not. It compared the time of day at each process's start plus the time since. That follows no step, so the old processes disagreed with every new one.

**Fix.** Frames also carry the present time of day, and the sum of its forward steps, which `TimeOfDay` watches for. If only the present times agree, each side leaps by that sum, once. A leap ages the calls under way by no more than the step, and closes no connection.

**Why not compare only the present times,** as the tester suggested. A guest's wall clock is often set right as it wakes. It then agrees with a restarted peer's, and the sleep would be hidden. To the node, a step forward and such a sleep are the same history, so it must allow for the sleep.

| Case | Why it is still a gap |
|---|---|
| Steps forward of over 10 s | A sleep that long fails every call anyway. The gap settles the steps, so the next restart is free. |
| A step in the last 135 s | A clock that was fast steps by less than was slept, or backwards. No call from before the sleep runs later than that. This gap settles the steps too. |

**Wrong guess.** We first trusted a step after 15 s, which no held call outlives. But a client's kernel repeats a request for up to 120 s after a machine wakes, and only a gap closes its connection.
The node sees the same as after a step of all clocks, so no safe rule makes that first restart free. `ClockStepTest.restartSoonAfterTheStepFailsNoCallOfAnotherNode` is expected to fail.

**Tests.** In `ClusterClockTest`, `restartsAfterAStepOfAllClocksCostTheOthersNothing` and `aLongOrRecentStepCostsOnlyTheFirstRestartAfterIt` fail with the old rule.
`aWallClockThatIsSetRightOnWakingHidesNoSuspension` and `aShortSleepThatOnlyAWallClockShowedIsCountedByAllSleepers` fail if only the present times are compared.

**Cost.** 16 more bytes and one reading of the wall clock for each frame (peer protocol 6). The effect on throughput was not measured.

## Open: a leap ages new calls

**Found by** an independent tester of this fix. All clocks were stepped by 9 s, and 140 s later one node was restarted.
For 2 s the others gave 503 to sends to a queue that had been deleted and created again (33 calls), and to changes that shorten a lease (83 and 108 in two other runs). With no step, none failed.

**Cause.** `Connections` dates a request by a sweep up to 2 s ago, and so from before the leap. It then seems 9 s old, and counts as held up.

**Likely fix.** Sweep sooner after a leap, which shortens the 2 s. It cannot end them, since a request that waited in the kernel through a real sleep looks the same. No fix was tried.

**Test.** `RestartAfterAStepTest.restartLongAfterAShortStepFailsNoSendToAQueueThatWasCreatedAgain` is expected to fail.
