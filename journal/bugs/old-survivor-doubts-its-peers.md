# A survivor's old disk made its rebuilt peers doubt their own

**Open.** No fix has been tried.

**Found by** the simulator: seed 3520279, on `6b5f8a98` and on `2795064a`. It was the only failure of 8,800 seeds there, and has not been shown on real nodes.

**How it showed.** Nodes 1 and 2 lost their disks twice, and each loss was accepted on node 3. Then node 3 started from a backup that was older than the second loss. It was rightly suspect, but both others then logged that node 3 had seen more on their disks than they held. With three suspect replicas, no group had a leader a minute later. No wrong answer was reported.

**Cause,** by inference. The backup holds sightings of the others' former disks. `check` passes over a forgotten run only if it ranks below the last one that the node has made up for, and these did not. The story has jumps of all three clocks, which may have ordered the ranks wrongly.

**To try.** Let a rebuilt node outrank every run that its peers' histories know, and not only the latest sighting.

**Test.** `SimulationTest.survivorsOldDiskLeavesItsRebuiltPeersServing`, which is expected to fail. It rests on one seed, so a change that shifts the story needs another.
