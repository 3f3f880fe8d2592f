# The new admission, leads and HTTP/2, timed together

**Finding.** The shipped balancer gained most. Beside a flood a quiet tenant gained nothing clear, and steady tenants wait longer. The dialling client gained nothing, nor clearly did the cost, and the tail in calm is worse. Most targets are still missed.

## Stalls: `641eee0c` and `07a499ae`

Three one-core nodes with TLS carried 6,841 messages a second, as in [the baseline](three-kinds-of-client.md). The three kinds of client ran side by side on a quiet machine. The builds alternated, with the same generator, and each had its own `deploy/haproxy.cfg`.

```sh
bin/stress --clients fleet --nodes 3 --cores 1 --ceiling 12439 --warm 40 --launcher BUILD/bin/tideq \
  freeze --after 10 flood --seconds 15 kill --seconds 10 --after 15 restart --count 1 --after 10
```

**We set too short a time limit,** 265 s. The new build first rehearses for about 25 s, so it lost more cases. No restart finished, and a dash is a case that was cut off. Only four of the six dialling runs reached the check of their messages, and passed. The others' messages were not checked.

| | Client | `641eee0c` | `07a499ae` | Target |
|---|---|---|---|--:|
| All stop for 0.7 s: slowest, s | Balancer | 4.1, 5.0, 3.7 | 1.3, 0.84, 1.2 | 0.9 |
| | Fleet | 0.81, 0.81, 0.78 | 1.0, 0.78, 1.0 | 0.9 |
| | Dialling | 5.4, 4.9, 5.4 | 7.9, 4.9, 5.2 | 1.4 |
| A node is killed | Balancer | 4.7, 4.8, 2.7 | 0.80, 0.82, 1.4 | 0.25 |
| | Fleet | 0.66, 0.75, 0.63 | –, –, 0.21 | 0.25 |
| | Dialling | 8.8, 4.4, 8.5 | –, 9.8, 4.3 | 0.5 |
| It returns | Balancer | 1.6, 4.3, 5.3 | 0.39, 0.19, 0.48 | 0.25 |
| | Fleet | 0.86, 0.53, 0.61 | –, –, 0.53 | 0.25 |
| | Dialling | 0.80, 4.2, 6.7 | –, 47, 0.20 | 0.5 |
| A flood: the quiet tenant's p99, ms | Fleet | 754, 426, 623 | 623, 238, 43 | Twice calm |
| | Dialling | 4,456, 623, 655 | 3,277, 229, 238 | |
| The steady tenants' p99 | Fleet | 1,638, 393, 1,114 | 2,621, 1,966, 39 | |
| | Dialling | 4,456, 524, 819 | 8,913, 754, 205 | |
| The flood's part of what is spare, % | Fleet | 67, 95, 86 | 55, 52, 70 | 80 |
| | Dialling | 55, 102, 78 | 27, 56, 74 | |

**Three later fixes outdate these figures.** Receives through the balancer went back to HTTP/1.1, since sharing a connection had failed them. Handshakes got their limit back. And a tenant is now [slowed alone only from two thirds of the calls](bugs/large-tenant-was-held-back.md).

## After those fixes: `641eee0c` and `bc739198`

The same rig, with 30 s of warming and one case for each cluster. Every message passed its checks. The host withheld cores in the first pair.

| | Client | `641eee0c` | `bc739198` | Target |
|---|---|---|---|--:|
| All stop for 0.7 s: slowest, s | Balancer | 5.4, 3.9, 2.6 | **0.86, 0.81, 0.82** | 0.9 |
| | Dialling | 8.4, 5.7, 5.5 | 9.1, 5.1, 4.9 | 1.4 |
| A flood of 12 s: the quiet tenant's p99, ms | Fleet | 950, 459, 459 | 918, 188, 918 | Twice calm |
| The steady tenants' p99 | Fleet | 1,573, 393, 344 | **2,032, 1,114, 1,442** | |
| The flood's part of what is spare, % | Fleet | 59, 125, 144 | 94, 129, 111 | 80 |

So the balancer keeps its gain with receives on HTTP/1.1. The admission now gives the flood its share, does the quiet tenant no clear good, and is worse for steady tenants in all three pairs. It has not earned its place yet.

Of 2,110 new seeds on this build, 7061138 fails `KEEPS_SERVING`. It is [a known refusal before finalizing](bugs/outage-before-finalizing.md#seeds-7061138-and-7041711).

## Cost: `641eee0c` and `50dfc39b`

`benchmarks/cost.sh real saturated`, with 16 cores for the nodes, alternated on the quiet machine. Every message passed its checks. The cores waited for the host in all runs but the new build's first.

| | `641eee0c` | `50dfc39b` | Target |
|---|---|---|--:|
| Saturated: µs a message | 228, 230, 256 | 177, 215, 250 | 155 |
| Its thousands a second | 56, 55, 48 | 43, 55, 47 | |
| At 17,000 a second: µs | 234, 215, 303 | 207, 274, 339 | 160 |
| Its send p50, ms | 8.6, 8.5, 8.4 | 9.9, 8.5, 8.4 | No higher |
| Its send p99, ms | 16, 14, 15 | **19, 21, 194** | 20 |

No gain is shown: the saturated median is 6% lower, within the spread of the runs. The cheapest run served a fifth fewer messages, perhaps on fewer threads.
**The tail is worse in all three pairs.** In the last the generator was late too, by 32 ms. We have not traced it. The first suspects are turns of a fixed length, which no longer shorten after a pause, and the rarer syncs.
