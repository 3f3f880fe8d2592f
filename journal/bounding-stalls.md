# A bound on stalls in the simulator

**Today.** Three seeds in eight end by striking one node of a sound cluster, and every call through the others must end within [a bound for that fault](../docs/internals/simulation.md#bounds-on-stalls).

## Why 100,000 clean seeds missed the stalls

The simulator asked for progress only after it had mended every fault, and then allowed a minute. A call that took 9 s was a success, and one that failed in a storm was excused.
So a shard could stand still beside a healthy majority for as long as a fault lasted. One phase did demand service with a node down, but only of an isolated node, and with no limit on time.

## Options

| Option | Verdict |
|---|---|
| Judge every call of the storms | Reasoned about only. The checker must then decide when a majority has been healthy for long enough, with suspects, snapshots and moves. That is a second copy of the product's rules, and its bound would be the loosest of all faults. |
| **One victim, in a phase of its own** | Chosen. The majority is healthy by construction, and each fault has its own bound. The phase comes last, so it starts from whatever the storms have left, and changes no earlier part of a seed. |

Faults of two nodes that leave a majority by turns are not timed.

## What it found

All of these were in code that had just been written to end stalls, and had passed its own tests.

| Seeds that showed it | Stall | Cause |
|---|---|---|
| 4 of 600 | 2.6 to 4 s | A stuck leader won its lead back. |
| About 1 in 400 | 206 to 249 ms | A router that was idle during a move called the replica that was gone, which answered nothing. |
| 1 of 11,000 | 245 ms | The same, after a first fix that went by the router's copy of the catalog. That was over a second old, as the catalog was moving too. Now the node that held the replica answers. |
| 3 of 900 | Leads stayed | A throttled node was on time at every other tick. |
| 2 of 5,000 | Leads stayed | A slow disk under light load was idle at most samples. |
| 4 of 5,000 | 3.7 to 4.9 s | Two faults of one leader [hid each other](noticing-a-failed-leader.md#what-went-wrong). |
| 1 of 10,000 | 3.1 s | The doubled patience with stuck leaders was taken back only at the next election. |

## Planted bugs

Each brings back a fault of 0.1.0. In seeds 1 to 300, `stall` was the only check that failed.

| Bug | Seeds that failed |
|---|---|
| `patient-followers` | 10 of 276 |
| `stuck-leader-stays` | 11 of 300 |
| `deaf-leader-stays` | 6 of 300 |
| `slow-leader-stays` | 10 of 261 |
| `state-lead-stays` | 4 of 300 |

## What it cannot see

Simulated work takes no processor time. So it passed a rule that [made leads churn](steering-the-leads.md#slow-or-only-busy) under real overload, and knows nothing of the backlog that follows a stall.
