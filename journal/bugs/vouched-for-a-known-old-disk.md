# An operator could vouch for a disk that its node knew to be old

**Fixed** before any release had it.

**Found by** a tester (a model), on three real nodes. A volume was put back without the operator's knowledge, beside a dead node and a lagging one. The node logged that its disk had gone back, and the alert for an unproven disk applied.
`tideq nodes vouch` answered "Node 2's disk counts again", and ten acknowledged sends were gone. After one reboot, `status` itself advised that command.

**Cause.** The verdict of the mark lived in the process alone, and only `status` asked for it. A reboot ends the mark, and the run's first promise overwrites it.

**Fix.** The node records at which count of doubts its disk was behind the mark. No word covers a replica that was last trusted before that. `status` and the command ask the waiting replicas, so the verdict ends once peers have made them good.
Before an upgrade is finalized, the record lasts only for that run.

**Cost.** If the absent node never returns, the way out is `accept-loss`, which we tried. That holds too for a sound volume that returns after its node has worked on a bare mount point, since the mark cannot tell in which shards.
A flag to overrule the node was not taken: it would be a second way to accept a loss, and one that repairs nothing.

**Tests.** `OldDiskTest.operatorsWordDoesNotCoverADiskThatWasBehindItsMark` and `RebootTest.diskThatItsMarkShowedToBeOldIsReportedAndTakesNobodysWordUntilItIsMadeGood`. Both failed without the fix.
