# Exchanging voters

**Decision.** A move exchanges two voters through a joint membership, in which a decision needs a majority of the old three and of the new three.

## The problem

A move promoted the newcomer, and removed the old replica a step later. With three zones both are in one zone, so for 200 ms or more that zone had two votes of four.
`MoveSafetyTest` kills both nodes 0, 1 or 50 ms after the promotion in each of three groups. In 8 of the 9 cases the group stopped. Nothing committed was lost, since any three of four
include a survivor, but the two survivors could not even remove the others. With the exchange all 9 serve.

The simulator missed it because its nodes have no zones, and it demands service only with one node down. It still does, so the planted `four-voters` is left to that test.

## Options

| Option | Why not |
|---|---|
| Remove first, then promote | Two voters, and one lost disk closes the group. [We had that](moving-replicas.md#the-order-of-the-steps) |
| Remove right after the promotion commits | The window shrinks to a round trip, and stays fatal |
| Swap in one entry | {A, C} and {B, D} are both majorities, and do not overlap |
| Pass through a fourth zone | There may be none |

The joint membership takes two more kinds of seat, so old entries read as before. Outside it the leader counts as it did.
The outgoing voter may win an election, since it may have the longest log. It then hands over, and its successor ends the exchange.

The Raft module's random faults now include exchanges, and its 150 seeds pass. `can-stop` and `accept-loss` at first counted four plain voters during one. Three of four
always hold both majorities, but so do the two that stay: `accept-loss` would have taken that sound group for lost. A replica's status now carries both sets, and one function judges them.
Accepting a loss can also leave four voters until the next step of a move.
