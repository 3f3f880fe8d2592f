# A late packet from a restarted node failed a call in a sound cluster

**Open.** The call got 503 after 10 s. It was not shown on real processes.

**Found by** the simulator, in seed 2000894 of `ad41b1ba`: 1 of 11,075 seeds on that commit. A send failed 1.8 s after the network had healed.

**Cause.** A restarted node's first frames have a count of its own. One that arrives over a second late seems to disagree on the time of day, and so makes a gap, even if newer frames have shown that the node has taken the shared count.
A gap [begins a new run](bug-restored-with-memory.md), which dropped the send's frame, and no call from before a gap is repeated.

**Not built.** Ignoring a count that was merged before would hide a sleep from a node whose peer never took its count. Remembering that this very process has since sent the shared count is the likely fix.

**Test.** `ClockStepTest.aLateFirstFrameOfARestartedNodeMakesNoGap` is expected to fail.
