# A survivor that was the newcomer of a move stayed the only voter

**Fixed.**

**Found by** an independent tester of [a fix](leaving-survivor.md), in 2 of 2 runs. 100 s after two replacements had joined, one disk still acknowledged sends. That was on real processes, with a control that passed.

**Cause,** by reading. `Aligner.step` waits for the newcomer to keep up, and `Reconfiguration.hasCaughtUp` looks only among followers.

**Fix.** A newcomer that leads counts as caught up.

**Test.** `SoleVoterTest.survivorThatWasJoiningGetsTwoMoreVoters` failed on every seed before.
