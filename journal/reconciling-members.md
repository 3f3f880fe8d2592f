# The next membership is one pure function

**Decision.** A caller names the voters and learners that a group is to have. `MembershipReconciler` gives the next membership from the present one, that goal and who has caught up.

## The problem

A move's steps were chosen in three places: a class of cases in `cluster`, the steering of leads, and four calls in `raft` with refusals of their own. Each waited for another.
A leaving leader waited for an heir, an heir needed a vote, and the vote needed the leader gone. Three bugs came of it: [the only node](bugs/replacing-the-only-node.md),
[a joining survivor](bugs/joining-survivor.md) and [a leaving one](bugs/leaving-survivor.md). Each left a group with one voter, and no test could list the cases.

## Options

| Option | Result |
|---|---|
| Delete the two waits, and count a leading newcomer as caught up | Four lines, and both open bugs' tests passed. It went in first. Nothing showed that it was the last such case. |
| **One function, checked for every case** | Chosen. `Replica` has one call for members in place of four, and no pending change to keep. |
| Also store a present and a wanted set in `Placement` | Not taken. The three stages of a move are there for the bodies, which Raft cannot see, and would stay. `Placement.goal()` is one line, and no stored form changes. |

## What changed in the steps

- **A group with too few voters grows before it exchanges.** A sole survivor that is leaving used to hand its one vote on. Now the newcomer votes beside it.
- **A voter that no placement names** stays until a successor has its vote. It used to be removed at once, which left two.
- **A goal is reached without waiting for a voter that is down,** so a move beside a dead node still ends.

## The check

Node 1 leads. Each of five others is absent, a learner or a voter, now and in the goal, and is silent, behind or level. Every joint membership that an earlier goal can have left is added: 1,463,008 cases with a quorum.
Each step must keep majorities overlapping and sound, seat only level nodes, and lower a distance to the goal. With live targets, a step must be enabled until that distance is 0.

The first version walked every case to its end, in both orders of the IDs, and took 85 s. A step leads to another of the cases, so one step and a distance prove the same, in 5 s. Neither found a fault.

The planner's `rescue` stays. It chooses other *nodes* when a target dies, which is no question of membership.
