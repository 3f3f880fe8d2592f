# Just after an outage, a new change of visibility can be refused as late

**Open.** No fix was tried. The answer is a 503 that did nothing, and a retry is safe.

**Found by** the simulator's `ChangeOrder`, in seed 42 of its first 1,000, as soon as that replaced [a check that had been weakened](tests-changed-after-failing.md#the-review-of-020).
A change that was under 0.6 s old was refused as overtaken. The message's last change lay 4 s back, before suspensions, a congested link and two full disks.

**Cause.** Not traced. `LeaseChanges` must have taken it for over 3 s old, so we suspect the router's dating of an arrival by the last log time that it heard. [A pause](bug-new-change-refused-after-pause.md) has the same effect.

**Test.** `SimulationTest.aChangeThatNothingOvertookIsMade` replays that seed, and is expected to fail. The sweep of 1,000 seeds leaves that one to it, and a longer sweep will meet more.
