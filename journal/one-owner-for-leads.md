# One owner for leads

**Decision.** One pure function, `LeadPlan`, says who should lead each shard, for the whole cluster and for the loss of each zone. Every node works it out beforehand from its copy of the catalog.
Elections follow its order, and a leader passes its lead to the first in it. Load moves a lead only through the shards' weights. A lone outlier is still ejected.
It replaces the stand-ins and shares of [Slow networks](slow-nodes.md), and the resignations of [Steering the leads](steering-the-leads.md). Commit `013018ad` has those. [Placement](../docs/internals/placement.md#leads) has the rules.

## The problem

Five rules moved leads: the election's order by shard number, stand-ins from the catalog's leader, a node's share with its probation, a slow leader's resignation, and the way back.
After a failure, elections split the traffic 60 to 40. Stand-ins evened it 3 to 6 s later, if the catalog had a leader and a back-off that they shared with returns allowed it. Shares took overload for a fault.

## Options

| Option | Verdict |
|---|---|
| Heirs stored in each placement | Reasoned only. It is a new stored form, and more writes at each change of a weight, for what every node can compute. |
| A plan from each node's view of who is alive | Reasoned only. Nodes that are no partners of the dead one see otherwise, and would pass leads to and fro. |
| Heirs alone, with survivors keeping their own leads | Reasoned only. The heir of a shard with a third of the traffic would have two thirds. |
| A plan for each dead node | Reasoned only. The plans of a zone's nodes would pick the same light survivor. |
| **A plan for each zone, of which a shard follows its part while its own replica there is away** | Chosen. A shard's leader needs only what it sees itself. With one node of a zone dead, part of the plan is carried out, which is no finer than that zone's. |

The plan gives each vacant lead, heaviest first, to its lighter survivor, and then lets the existing `LeadBalancer` close what gap is left. It covers only the shards that are linked to the node's own, so its cost is a cell's.

## What each change gained

Simulated figures are of `StallsTest`'s rig, in ms, on four seeds against the six of [Past stalls](stalls-as-cases.md). Real ones are single runs of three one-core nodes on a busy machine.

| Change | By itself |
|---|---|
| The plan, and elections in its order | Real survivors led 49 and 47%, 47 and 43%, and 48 and 47% of the calls in the first second of a kill, a pause and a cut. The rest was the victim's. |
| A lead that missed its heir moves after 0.2 s, not 1 s | In one real kill the survivor with the longer logs won all three vacant shards, and had 63% for 1.2 s. The shorter wait was not timed alone. |
| A replica that declines stands three heartbeats late, and an ejection lasts 5 s at least | With narrow links the slowest call was 44 to 1,296, and is 40 to 47. The two were not tried apart. It had been 688 to 1,284 under shares. |
| Peers count as busy from 60%, not 70% | A weak node in an overload was ejected on one seed of six, and now is on none of twelve. |
| Long gaps count if both sides have had them, and a late leader waits for its followers | `nodesThatAllStandStillForEverLongerElectNobody` passes. It had been a known bug. |
| All of them, with [the budget](a-budget-for-catch-up.md) | A rolling restart 59 to 127, from 136 to 267. A starved node 49 to 73, from 47 to 1,211. A kill and a zone's cut are as before: that rig's shards weigh the same. |

**A wrong guess.** We expected the forced hand-over of an ejected leader to end its lead. Its successor often lacked an entry that the third replica had. The old leader and the third then both stood, and the old one won with the longest log.

**Another.** At first no node was ejected beside an ejected partner, or while barred. Four simulated seeds then had a slow node that led on for over 2 s. A node that is not busy, and whose disk or loop is at fault, is now exempt from both, and the four pass.

## The price

**A node whose links carry only part of its leads is no longer given that part.** Shares did so, and [mattered on 27 machines](where-the-other-half-goes.md#slow-nodes-made-slow-nodes).
In `BalancingTest`, three of nine nodes can lead three shards of their four, and the rest five. Shares left some link full in under 15 s of a minute. Now the three stay full.

Ejection alone was worse. The three are no partners, so each was a lone outlier, and their leads filled the links of all six others. So an ejection that passes its round trips on to most partners is revoked, and barred for 5 minutes.
Beside a dead zone, a node with slow links now keeps its leads too, since its only partner would get them all. Two tests demand these outcomes, and those that demanded shares stand beside them as known bugs.

If unequal nodes matter, the place for it is a capacity for each node in the catalog, as an input of the plan and of the preferred nodes. That has [since been built](a-capacity-for-each-node.md).

## Beside the last release

Nothing stored or sent has changed. Its catalog's leader still names stand-ins, which only its own nodes heed, under their doubling back-off. Its followers take turns in the old order, so two may stand at once, or 25 to 125 ms late.
