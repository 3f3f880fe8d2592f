# A slow node goes on leading beside late peers, or if only its clients' links are slow

**Open.** Calls are slow, and nothing is lost.

**Found by** a review of the manual's caveats.

| Case | Cause | Why it stays | Test, expected to fail |
|---|---|---|---|
| Its peers' loops are over 3 ms late | `Delays.isFarAbove` compares a node only with a calm peer. | A late peer has no time for more leads, and leads that left slow nodes have [made others slow](../where-the-other-half-goes.md#slow-nodes-made-slow-nodes) on 27 machines. | `SlowNodeTest.leadsLeaveANodeWithSlowLinksThoughItsPeersAreOverloaded` |
| Only its links to clients are slow | A node times its loops, its disk and its peers. | A slow link looks like slow clients, so any tenant could then drive the leads off a node. Nothing was built. | `SlowClientLinksTest` |

**An attempt, undone.** We let round trips count beside a peer that is late but not busy, if they also exceed four times that lateness. A node with 100 ms each way then gave way, and the rest of `SlowNodeTest` passed.
But that leaves out busy peers, which are the issue, and we had no way to show on many machines that it starts no cascade.
