# A late packet from a restarted node failed a call in a sound cluster

**Fixed.** The call got 503 after 10 s. It was not shown on real processes.

**Found by** the simulator, in seed 2000894 of `ad41b1ba`: 1 of 11,075 seeds on that commit. A send failed 1.8 s after the network had healed.

**Cause.** A restarted node's first frames have a count of its own. One that arrives over a second late seems to disagree on the time of day, and so makes a gap, even if newer frames have shown that the node has taken the shared count.
A gap [begins a new run](restored-with-memory.md), which dropped the send's frame, and no call from before a gap is repeated.

**Fix.** The links with one process share the latest time that it has sent. A frame with a younger count and an earlier time has been overtaken, and its reading is ignored. That is as safe as if the reading had been lost.

**Not taken.** Ignoring a count that was merged before would hide a sleep from a node whose peer never took its count.

**Wrong guess.** We wrote that a very first frame which is late must make a gap, since it says just what it would if its sender had slept. But it need not be read at all. A frame of another count that is behind is now dropped, which is as safe as its loss.
Delay cannot put a frame ahead, so a true disagreement shows on the other side, which makes the gap and passes it on. A sender that stays behind for 3 s is heard, with a gap: it may have a slow clock, and nobody may speak to it first.

**Tests.** The seed, and `ClockStepTest.aLateFirstFrameOfARestartedNodeMakesNoGap`, failed before. That test now says which process sent each frame. `PeerTest` covers real links, and `ClusterClockTest.aPeerThatNeverTookTheSharedCountStillShowsASleep` guards the other side.
`ClockStepTest.aLateFirstFrameThatNoOtherHasOvertakenMakesNoGap` failed until late frames were dropped.

**Cost.** One more field is read for each frame, and written about once a millisecond for each busy peer. We have not measured that.
