# Timing faults

**Decision.** `benchmarks/stall.sh` repeats faults under one steady load, on a schedule that each machine works out for itself, and keeps a timeline in tenths of a second.
By it, silent faults are about within their targets. **Kills, returns, rolling restarts and drains miss theirs, by up to eight times.**

## The set-up
Three virtual machines of 4 cores, TLS, 60,000 queues, and a generator on a fourth with `--connections 3072`. Their network is a tunnel in user space, on the same cores.
The peak was 13,510 a second on `928a53cf`, over 15 s. Before a fault, the slowest call of 3 s already took 43 to 287 ms.

| Series | Build | Load |
|---|---|---|
| Kills, stops, empty disks, second failures | `928a53cf` | 8,100 a second, through all nodes |
| Pauses, cuts, slowness | `5730dbaf` | 7,200 through the two others, and 500 for a bystander |
| Drains, with a fourth node | Shortly before `09b9b3b5` | 7,700 |

No message was lost, duplicated or changed among 13.6 million.

| Fault | Target, ms | Slowest call of each run, ms | |
|---|---|---|---|
| SIGKILL | 250 | 611, 493, 415, 394, 350; later 989, 341, 556, 278, 282, 301 | **Missed** |
| Pause | 600 | 506, 470, 505, 612, 498 | One miss |
| Cut; inward only; outward only | 600 | 448, 559, 489; 502; 483 | Met |
| A bystander's p99 in those, by the tenth of a second | 50 | 108 to 347, and 46 to 137 just before | **Missed** |
| Return after a pause or cut | 250 | 87 to 237, and once 401 | One miss |
| Return with its disk | 250 | 385, 563, 633, 553, 358 | **Missed** |
| Return with an empty disk and no backlog | 250 | 573, 897, 631, 325, 279 | **Missed** |
| Ready after, in those and the rolling restart | 30 s | 19 to 28 s | Met |
| Rolling restart: the stop; the return | 100 | 242, 586, 507, 422, 728; 514, 801, 339, 559, 474 | **Missed.** 18 to 52 attempts failed in each, and were retried. |
| Drain; undrain | 100 | 325, 298, 315, 223; 186, 315, 199, 265 | **Missed.** No attempt failed. |
| A node that runs a tenth of the time: leads gone after | 2 s | 1.8, 1.8, 0.6, 1.6 s. The slowest calls took 0.7 to 1.8 s. | Met |
| A disk capped at 300 operations a second for 5 s | 2 s | 364, 384, and its leads stayed | Not shown: how much slower its syncs were was not measured |
| A second node dies 3 s after the first one's start | The link | Sends resume after 2.4, 3.5, 3.4, 3.9, 4.1 s. The slowest calls took 4.0 to 5.9 s. | See below |
| A hung node behind HAProxy | No job twice | [0 of 13,641](a-hung-node-behind-a-load-balancer.md) | Met |

A power cut was not timed apart: to the others it is a pause, and then a return.

With all nodes and the generator on one machine of 8 cores, at 11,900 of 19,834 a second, kills took 421, 300, 315, 339 and 320 ms, and pauses 411, 446, 364, 470 and 383.
Returns took 1,779, 511, 549, 1,556 and 1,141 ms, since the new JVM takes the survivors' cores.

On that machine `retry-storm` ran its 19 JVMs at full size, on `f45f34b9`. Each group had one election, but the first send was acknowledged after 10.6 s and the last after 32.7. On 32 quiet cores, with the product of `757266d1`, the first took 0.51 s and the last 4.02 s, in one run. The stream had one election, and the state two.

## Timelines
Each column is a tenth of a second, in which 810 messages are offered.

**The first kill, 611 ms.** Calls flow again after 0.3 s, at half the rate until 0.6 s. Two nodes then work off the backlog with little to spare.

| Seconds | 0.1 | 0.2 | 0.3 | 0.4 | 0.5 | 0.6 | 0.8 | 1.1 | 1.3 |
|---|---|---|---|---|---|---|---|---|---|
| Messages | 436 | 118 | 139 | 311 | 322 | 661 | 1,215 | 1,778 | 976 |
| Slowest, ms | 43 | 208 | 330 | 423 | 510 | 611 | 491 | 296 | 133 |

The slow half second is the dead node's clients dialling, and code that is compiled again. We did not separate the two. The kill of 989 ms has the same shape, but lasts to 0.9 s.
It was the first after a rolling restart, so a rehearsal's crash does not train all that a real one meets. Its links have no TLS.

**A return, 633 ms.** The port opens 27.7 s after the start. The catch-up, 20 s earlier, was never the worst part of a series.

| Seconds | 27.7 | 28.0 | 28.2 | 28.4 | 28.6 | 28.7 | 28.8 |
|---|---|---|---|---|---|---|---|
| Messages | 786 | 652 | 911 | 957 | 836 | 909 | 1,096 |
| Slowest, ms | 61 | 133 | 286 | 451 | 612 | 633 | 120 |

The rate holds, so it is the first calls on the new node that wait. The generator gives an empty node every call until it is as busy as the others. In an earlier run's recording that second had handshakes,
the unsealing of tenants' keys, and about 100 deoptimisations. Only 7 of these 15 warm-ups had finished when their time ran out. The shipped load balancer's slow start was not timed.

**A stop, 728 ms.** The leads are gone after 0.3 s, and calls take 40 ms. The stall comes later, as the process exits and its last connections close. We do not know why.

| Seconds | 1.1 | 1.3 | 1.5 | 1.7 | 1.9 | 2.0 | 2.1 | 2.5 |
|---|---|---|---|---|---|---|---|---|
| Messages | 734 | 411 | 398 | 263 | 463 | 866 | 1,259 | 1,471 |
| Slowest, ms | 42 | 163 | 305 | 445 | 638 | 728 | 720 | 275 |

**A pause, 612 ms.** The other shards serve on. The victim's calls are first answered at 0.4 s, the last at 0.6 s, and at 0.7 s the slowest takes 143 ms. Calls took up to 170 ms before that pause.

**A drain, 325 ms.** It is a spike of 0.2 s, 13.6 s in and about a second after the node's last lead had gone. The rate hardly falls. It was not traced.

**A second failure, 5.9 s.** The first node lacks 8 s of sends: 270 MB before compression. These links have carried 38 to 221 MB/s, which makes a bound of 1.2 to 7 s. It has also only just
opened its storage, and loads for about 2 s more. In the worst run nothing completes for 4.1 s, and the backlog lasts over 12 s more. The node skips its warm-up, and is ready after 8 or 9 s.

In four of those runs the first kill also came while the other node was still warming up. That left one node for all clients until the warm-up noticed, and calls took 1.2 to 1.7 s.

## Faults of the benchmark
| What we saw | Cause | Now |
|---|---|---|
| Stalls of over 2 s, with bursts of failed attempts a second apart | Probably the generator, which tried a dead node with all its calls once a second, and closed idle connections to do so | It waits for `/health/ready` |
| Single calls of 15 to 23 s, even once the load had ended | Probably lost packets: 264,000 segments were resent in the runs with 8,192 connections, and about 600 in the next with 3,072 | Fewer connections |
| A first kill took 0.6 to 2.4 s, and later ones a fraction | Partly the generator's own thousands of new handshakes. With its pools filled beforehand, one took 403 ms. | The same |
| A fault that cost nothing | A node that fails every 17 s gets its leads back ever later, and led 0 to 3% | The report shows that share, and faults are 35 s apart |
