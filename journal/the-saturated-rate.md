# The saturated rate, and the later spill

**Decision.** Clients spill to the shards' threads as soon as their own are full, as in `641eee0c`. [The later spill](the-limit-on-six-cores.md) is taken out, and [kept as a patch](the-later-spill.patch). The admission is unchanged.

**The problem.** A closed loop on 16 cores [served 46,000 to 49,000 a second, for the last release's 54,000 to 56,000](second-timing-of-the-new-controls.md), at the same cost a message. So about two cores fewer were at work.
Each node there has two threads for shards and two for clients. Clients are two thirds of the work, so only the spill can fill all four.

## The suspects, one at a time

One cluster in a closed loop of 2,048, with [switches and probes](the-saturated-rate.patch) that apply to `6efabdde`. Each visit lasted 7 s, of which the last 3 count. **The host withheld about 4% of the cores' time,** and a setting's visits differ by up to 7%. Every message passed its checks.

| Setting | Thousands a second | Cores at work | Buckets spilled, of 256 |
|---|---|---|---|
| Unchanged | 54.4, 51.0 | 11.7, 11.3 | 49, 45 |
| No admission | 48.9 | 11.7 | 44 |
| The earlier spill | 51.5, 51.1 | 12.5, 12.4 | 57, 69 |
| And no admission | 48.3 | 11.4 | 56 |
| And replies passed on as late as before | 53.0 | 12.0 | 60 |
| And threads evened out to 2 points, for 10 | 54.8 | 12.1 | 57 |
| And half of the linger | 55.1 | 12.1 | 63 |
| Full by the plain load, evened out by the net one | 50.0, 51.9 | 11.6, 11.9 | 43, 52 |
| Five threads a node, in another cluster: unchanged | 53.4 | 12.7 | 0 |
| Five, with the earlier spill | 56.7 | 13.4 | 21 |

- **It is not the admission.** In the seconds that we read, 2,372 calls at most waited for a permit on a node, of some 54,000, and mostly under 40. Without it the rate did not rise.
- **The loss did not show here.** This cluster went from cold straight into the closed loop, and had spilled in every setting. `cost.sh` comes from a steady 17,000 a second, with nothing spilled.
  We infer that the long turns of cold code start a spill, which then stays, while warm threads in a closed loop never have turns of the 2.75 ms that the rule asked for. No probe ran in that order.
- A fifth thread, less linger and a finer balance each may give a few percent. One visit cannot tell that from the noise, so none was taken.

## The result

`DURATION=4s benchmarks/cost.sh 17000 saturated`, alternated on a quiet machine. There was time for **two pairs, and not three.** Every check passed.

| | `641eee0c` | With the earlier spill |
|---|---|---|
| Saturated, thousands a second | 53.1, 54.1 | **53.8, 55.6** |
| µs a message | 233, 234 | 222, 214 |
| Send p99, ms | 36, 33 | 32, 28 |

The later spill was not run beside these, so the gain by itself is from 84% of the last release to 102%, across two calls, with other changes between them.

**The price.** On six cores at 20,000 a second, the later spill once had a median of 20 to 24 ms for 24 to 30, and cost 8% less. Both miss the target there. At 19,000, visits of 6 s had a usual p99 of 31 and 123 ms with it, and 192 and 21 without, which shows nothing.
Nodes with one thread have no spill, so the figures of floods and overload stand. The rule's test in `ThreadPoolsTest` went with it.
