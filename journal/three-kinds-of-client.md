# Three kinds of client for the stall benchmarks

**Decision.** Every stall is measured under a named kind of client, and two builds are compared only under the same one: pools that *dial*, a standing *fleet*, or that fleet behind the shipped *balancer*.
[Benchmarking](../docs/internals/benchmarking.md#nodes-under-stress) has the commands.

**The problem.** The generator dialled for each waiting call, and the call then waited for that dial. So a stop of 0.7 s read as a stall of 5 s, and a change to the generator alone could have passed for a gain of the product.
It also kept what a storm had dialled, so each case depended on those before it. And it could not say whether a slow call had waited for the node or for the generator.

## What was built

| Choice | Why | Not taken |
|---|---|---|
| Apps of 50 connections, called in turn | That is the default of the SDKs for Java and JavaScript. A call takes its app's first free connection. | One large pool with two dials at a time, as in a prototype. It has no bound, so it still grows in each stall. |
| An app has a fixed share for each node | A kill then dials nothing, and a return dials that node's share. | Refilling at the survivors. SDKs dial only on demand. |
| It dials five times a second, from a timer | A pool fills in the 10 s of a node's slow start. | Dialling whenever a connection comes back, as first written. By reading, a stopping node that answers and closes would have been dialled in a loop, and nothing would have woken an app once every node was down. |
| The longest idle connection goes first | Otherwise the node closes the spare ones, and the next stall finds them dead. | SDKs take the newest. That is kinder to caches, so costs are still measured with the dialling client. |
| Dialling pools are trimmed to 400 idle connections a node before each case, two for each call | The calm before the fault then regrows what calm needs. | Closing all at once, which is a disturbance of its own |
| Each moment of a slow call belongs to one phase | The sums show whose time it was. | |
| The balancer's file is that of the nodes' build | It is part of the product. | |

The generator now gets two threads for each one and a half of the nodes' cores, if there are that many. `cost.sh` leaves it half of the machine where it had a third, and prints its late starts.

## The baseline

Build `641eee0c`, on three one-core nodes with TLS, in three zones. Three such clusters ran side by side on a quiet machine of 32 cores, each with six cores for its clients, and shared its disk.
Their ceilings were 12,196, 12,439 and 12,869 a second, so the load was 6,841. Each cell has three runs. The host withheld cores in the third run of the first table, and in the last two of the second, and those are kept.
Every run that finished passed its checks, of 0.2 to 4.6 million messages each.

```sh
CEILING=12439 NODES=3 CORES=1 CLIENTS=fleet LAUNCHER=OLD/bin/tideq taskset -c 0-9 benchmarks/stress.sh stalls cold floods
```

| Slowest send or delete, s | Dialling | Fleet | Balancer |
|---|---|---|---|
| All stop for 0.7 s | 5.3, 5.5, 4.9 | 0.83, 0.98, 0.87 | 3.3, 4.0, 4.8 |
| A node is killed | 5.1, 5.5, 5.7 | 0.69, 0.65, 0.75 | 4.4, 4.5, 4.8 |
| It returns | 55, 66, 91 | 0.53, 0.50, 16 | 4.4, 5.9, 14 |
| A node is paused | 0.42, 4.3, 5.7 | 0.35, 0.33, 0.98 | 7.6, 7.3, 7.9 |
| It returns | 1.7, 5.9, 46 | 0.48, 0.21, 0.48 | 1.6, 0.28, 9.6 |
| A node loses power | 1.3, 1.3, 0.64 | 0.34, 0.36, 1.6 | 4.2, 4.6, 5.7 |
| It returns | 32, 41, 69 | 0.80, 0.52, 5.0 | 4.8, 3.2, 6.7 |
| A rolling restart | 103, 71, out of time | 4.0, 1.3, 4.5 | 7.6, 7.0, 18 |
| Its failed attempts | 538,063, 373,995 | 0, 0, 0 | 1,004, 453, 7,639 |
| A zone is cut off | 0.39, 9.0 | 0.36, 0.39, 0.46 | 4.2, 4.3, 4.1 |
| It returns | 2.6, 3.6 | 0.80, 0.79, 1.1 | 3.0, 0.31, 2.4 |
| Its worst 5 s, % of the rate | 96, 75 | 83, 81, 82 | 61, 93, 88 |

In these runs every call through the balancer counted as healthy, so its figures for a silent node are the time until HAProxy gives that node up. Its answers now name their node, and that column must be measured again.

| | Dialling | Fleet | Balancer |
|---|---|---|---|
| From cold to the load in 19 s: slowest, s | 0.33, 5.1, 1.3 | 0.13, 0.24, 0.45 | 6.4, 5.2, 4.8 |
| One tenant floods: a quiet one's p99, s | 0.89, 4.2, 9.4 | 0.59, 0.69, 0.92 | |
| The flood's share of what is spare, % | 95, 44, 31 | 105, 58, 51 | |
| Twice the ceiling: served, % | 73, 44, 52 | 107, 73, 93 | |
| Its new terms | 4, 8, 6 | 8, 20, 8 | |
| Three times: served, % | 62, 42, 56 | 106, 83, 90 | |

**What it shows.**

- **The client decides the freeze.** 77 to 83% of the dialling client's slow time was in handshakes. The fleet dialled nothing.
- **Two nodes of three have no slack at 55%.** Under the fleet a kill left a backlog for 33 s in one watched run, and the node led again after 53. The restarted node was busy throughout, and led nothing.
- **With the dialling client that becomes a collapse** of a minute or more, with 175,000 to 310,000 dials. The figures of 5 s that we had were from shorter cases and larger pools.
- **The balancer passes the fleet's calm on as a storm of its own dials,** we take it: the fleet in front of it dialled nothing in the freeze. Its handshakes with the nodes were not counted.
- **The herd did not finish under the dialling client,** in any of three runs: its processes ended before all had resent, as they do after 90 s with no answer. One run on a shared machine, with the balancer carrying the neighbours, had its last answer at 18.5 s.

Nine nodes, and nodes with several cores, have not been measured yet.
