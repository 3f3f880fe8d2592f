# Moving replicas

**Decision.** A move's whole state is a placement in the catalog, towards which each group's leader takes one step at a time. The newcomer learns in both groups, and then [takes over the old vote](exchanging-voters.md).

## The problem

A shard is two groups that must stay on the same nodes. Its stream may take hours to copy and its state seconds. Any node may
crash at any step, including the one that plans.

## What we built

A placement names the replicas, who is joining and who is leaving. That is all the state that a move has. The catalog's leader sends it
to the shard's nodes again and again; each group's leader compares it with its members and takes one step. A node obeys only if its own copy shows
the same placement. The alternative, a stored list of steps, was only reasoned about: it needs a recovery path for each step.

## The order of the steps

The first plan was: add, promote when caught up, remove. Working through it showed a hole. The state group would promote at once and then have four
voters, one of them dead, for the hours that the stream takes. It would need all three others, so the move would make things worse.

So the new node stays a learner until it has caught up in both groups. At first a dead node was then removed before the promotion.
The simulator showed the price: a node that was merely cut off counted as dead, two voters were left, and one lost disk closed the group for good.
Promoting first left four voters, two in one zone. Now the two votes are [exchanged](exchanging-voters.md), once [the bodies are checked](missing-bodies.md).

## Balance

- Replicas move only from a node to one with at least two fewer, which lowers the sum of squares, so balancing cannot flap.
- The same rule for leads can get stuck, when each neighbour has just one fewer (reasoned, not seen). Leads are therefore passed along chains, found breadth-first.
  Growing from 9 nodes to 27 ends with exactly 12 replicas and 4 leads on each (`PlannerTest`).
- With zones of 334, 333 and 333 nodes the first placement is not quite even, and the planner makes 12 moves. We left that.
- At first it went by counts alone. [Measured load](balancing-by-weight.md) came later.

## Replacing the dead

The catalog's leader being unable to reach a node proves little, so the node's shard leaders must have lost it too. A tenth of the nodes, or a whole zone,
is likelier to be a network or power fault that will end, and rebuilding that much would load the survivors just when they carry the most.

## A trap

Adding a node to `founders` on every node looks like the way to grow. It would change the first placement, and each node would take its replicas for
strays and delete them. A node now stores a fingerprint of the first placement and refuses to start under another, and nodes compare theirs.

## Evidence

`MembershipTest` cuts the power of one or two nodes at eight random moments while one node joins and another drains. 400 seeds passed
(`-Dseeds=400`; 20 run by default).

A second story begins and calls off drains amid lost messages, partitions, pauses and deaths. Seven of its first 200 seeds reported a lost send. The fault was in the
check: each of those sends was still held when the queues were drained, was acknowledged afterwards, and came out in a second drain. With a wait for held calls the 200 passed; the check now [drains twice](tests-changed-after-failing.md).

On real processes, all on one busy machine, at 2,000 messages a second with 100,000 held: three nodes grew to six, then one was killed, drained and removed.
Two runs had no failed attempt, and no message lost or duplicated. The longest stalls were 196 and 172 ms.
