# Replicas that were named as gone served their old state

**Fixed** wherever they hear from a node that knows of the loss. If they hear from too few, and either has rebooted, [they wait](../proving-a-disk-current.md). What is left is **[a limit](../../docs/guarantees.md#where-the-promises-end)**, and what it loses is [kept and reported](committed-entries-dropped-silently.md). The proof below now holds only for a crash, and not for a power cut.

**Found by** an independent tester of the operator's tools. Two of three nodes were down, and the loss was accepted with `--gone`. They started again while the survivor was away, and acknowledged a send that was then lost.

**What cannot be fixed.** Take two histories. In both, nodes 2 and 3 lose power, and later start while node 1 is down. In the first, an operator has accepted the loss on node 1 in between. In the second, nobody has.
Nodes 2 and 3 have the same disks in both, and get the same messages, so they act alike. In the second they are a sound majority after a crash, and must serve. So they serve in the first.
There the survivor may have acknowledged a delete of any message that they hold, so even joining the two logs afterwards could not make their answers right.
The same holds until the first message from any node that knows: to wait for every node would let one dead node close every shard.
To refuse `--gone` for a majority would close for good a shard whose machines were destroyed. `RollCallTest.replicasThatWereGivenUpServeTheirOldStateOnlyUntilTheSurvivorIsHeard` shows the limit and its end.

**What that proof left out.** It needs them to hear nothing. [The roll call](vote-before-the-witness.md) made them listen to the survivor, but in a larger cluster other nodes knew too, and did not tell.
In simulation the two elected a leader beside a working catalog. Two former replicas of the catalog created a queue, while two other nodes held the newer copy.

**Fix.** The leader of a new era notes it in the catalog. Every replica takes that up as it would the survivor's term, and so turns suspect. The entry spreads like a revoked key, also without the catalog.
A starting node that has heard of a newer copy opens its port only once it has that, even if a catalog has answered.

**A second case that it left out.** The survivor could begin its era and die before it had noted it. The command had succeeded, and the two then elected a leader beside a catalog that knew of the loss.
We had declined to act on the catalog's earlier note, since the order to the survivor can fail, and that would close a shard whose replicas came back whole. But that costs a second command, and this cost sends.
The write that closes the subjects now also notes an era that nobody leads, above the present one and below the survivor's. It does so only if a replica's node is named as gone. `GoneNodesTest` failed on every seed before.

**What is left is the proof's case.** No node that they reach has that write in its copy, or they have not yet fetched it from one that has. For the catalog's own loss, which has no such write, none has the survivor's note.
It is the same if they were only cut off, and never stopped.

**Tests.** `LossTest.nodesNamedAsGoneThatReturnWithoutTheSurvivorLearnOfTheLossFromTheCatalog`, and the next one there for the catalog. Both failed on every seed before.

**Cost.** Table 41 of the catalog, with a row for each such group. If the survivor is then lost for good, the loss must be accepted again, even though the other two are back. So must it if the command failed after its write.
