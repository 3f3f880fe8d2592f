# The fault scenarios at full size

**A record, and one decision:** leads do not move for balance while an election would be slow.

The runs had eight cores, often shared by two to five scenarios, and a disk shared with other work. They were of the builds from `5217e075` to about `f370545b`.
No loss or wrong answer of the product was found. `random`, `topics`, `rolling-kills` and `delete-holes` have no verdict. `cleanup-race` was stopped after 275 s, unchecked: it finished 50,000 messages a second, and so needs about 26 minutes.

Of the other 33, these six failed, and 27 passed at the first try.

| Scenario | Seed | Failure | Cause | Afterwards, with that seed |
|---|--:|---|---|---|
| `stale-reads` | 18069 | The last goal, and `KEEPS_SERVING` 408 times | Leads that moved, below. Most of those calls failed earlier, as a cold start on full cores ran into the first phase. | Passed with the fix, alone |
| `rolling-upgrade` | 553940 | A repeated delete was refused | [The scenario](tests-changed-after-failing.md#a-delete-that-was-repeated-for-ten-minutes) | Not run |
| `impatient-clients` | 953197 | One send was stored twice | [The scenario](tests-changed-after-failing.md#a-sender-that-changed-its-sdk-between-attempts) | Not run |
| `isolated-leader` | 157650 | `KEEPS_SERVING`, 3,388 times | It got 4 cores while cold | Passed unchanged on nearly idle cores, of which it took 6.7 |
| `suspended-leader` | 846468 | `KEEPS_SERVING`, 4,250 times | It got 2.6 cores while cold. The refusals ended after 39 s. | Not run |
| `retry-storm` | 103544 | Four further terms, where one is allowed. No violation. | Its 19 JVMs filled all eight cores, and loops stood still for 2 s: [a known issue](bugs/starved-machines.md). | Not run |

## What a scenario needs

It was a mistake to start the scenarios that mostly wait side by side. A cold cluster takes six to eight cores for its first 30 s, and again when its nodes restart. Once warm, `suspended-leader` takes 1.4, and most others 3 to 5.
Those that judge `KEEPS_SERVING` or have a goal need eight cores to themselves. The others passed on cores that were 90% busy.

The longest were `small-heap` (15 minutes), `hoarded-leases` (13), `rolling-upgrade` (11) and `key-rotation` (8). `rolling-upgrade` took 18 GB of memory, and none took over 8 GB of disk.

One guess was wrong: that the starved leader's stalls of a second were listings, which one barrier releases together. In a profile on busy cores, with stalls of up to 3 s, they were at most 6% of that loop's samples.

## Leads that moved over slow links

`stale-reads` (seed 18069) did 13,366 deletes a second of the 20,000 wanted in its last phase, where every round trip takes 600 ms, and some calls got 503 after 8 s.
The cores were half idle. The logs showed up to five elections for each group in 26 s, with no leader found silent.

Node 3 had lost its leads as the slow one of the phase before. Once all were as slow it regained its share, and stand-ins and returns moved leads to even the load.
But a hand-over assumes a quick election. After 200 ms without a stream's leader the state's lead flees to another node, a second later the stream's follows it, and a campaign can time out before its votes are back.
In `SlowNodeTest` the return of two shards took 17 terms, where four would do.

| Option | Verdict |
|---|---|
| Scale the hand-over's and election's timers by the round trip | Not built. Even a perfect hand-over of two groups stops a shard for several round trips, to gain nothing while latency binds. |
| **No move for balance to a node whose round trip is 200 ms or more** | Chosen. The probes already give that figure, and 200 ms is the bound that the steering already assumes. Leads still leave a slow node for a quick one, and one that stops. |

The last phase then did 20,515 deletes a second, in one run. The cost is that leads stay uneven for as long as all links are that slow.

The [last run](the-last-checks-of-0.3.0.md) came after all of this.
