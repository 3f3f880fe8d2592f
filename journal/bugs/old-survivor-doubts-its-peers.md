# A survivor's old disk made its rebuilt peers doubt their own

**Fixed.**

**Found by** the simulator: seed 3520279, on `6b5f8a98`, `2795064a` and `641eee0c`. It was the only failure of 8,800 seeds, and has not been shown on real nodes.

**How it showed.** Nodes 1 and 2 lost their disks twice, and each loss was accepted on node 3. Then node 3 started from a backup that was older than the second loss. It was rightly suspect, but both others then logged that node 3 had seen more on their disks than they held. With three suspect replicas, no group had a leader a minute later. No wrong answer was reported.

**Cause.** A run's ID comes from the wall clock. A wiped node that is told of a forgotten run with a higher ID raised its own *rank* above that, but peers remember only IDs. So after a second wipe it learned of the lower ID alone,
and a late witness of the first run outranked all that had been made good. We read that from the seed's trace, and then built the story by hand.

**Fix.** A run that is outranked ends, and the next has an ID above that rank. It costs one sync and new greetings, and only after a clock was wrong.

**Not taken.** To send ranks with sightings needs a new greeting, and would help only once an upgrade is finalized.

**Test.** `SuspicionTest.lateWitnessOfARunWithAFastClockRaisesNoSuspicionTwoWipesLater` failed on all ten seeds without the fix. The seed is kept, but other changes have shifted its story, so its passing proves nothing.
