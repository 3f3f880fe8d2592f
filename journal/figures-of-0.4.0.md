# The figures of 0.4.0

**A record** of every run behind [the manual's figures](../docs/performance/one-machine.md). "Old" is the last release, `641eee0c`. Unless a section says otherwise, the machine was a quiet virtual one with 32 EPYC cores and one disk.

**Findings.** Faults behind the balancer cost less, a saturated message costs 5% less, and the median send is quicker at moderate loads. **On six cores the tail above 16,000 a second is worse than the last release's,** so the main job's number fell. Dialling clients can still collapse after a kill.
The builds alternated under the new build's generator, and every message passed its checks.

## Latency against load

Build `dc061b5e`. The host withheld under 2 s of CPU in each run. [The data](../benchmarks/results/latency-against-load.tsv) has every step.

```sh
TIDEQ_SERVER=BUILD/bin/tideq WARM=45 HOLD=8 HTTP2_WARM=16 taskset -c 0-15 benchmarks/per-core.sh 5000 11000 14000 16000 18000 20000 23000
```

| | Old | New | New, HTTP/2 |
|---|---|---|---|
| A core, with send p99 within 20 ms | 2,333; 3,333; 3,000 | **2,333; 2,666; 2,666** | 3,333; 3,333; 3,000 |
| Closed loop: messages/s | 31,031; 31,570; 22,620 | 32,505; 23,805; 34,146 | 36,738; 36,625; 31,694 |
| Its µs a message | 184; 181; 250 | 174; 235; 168 | 150; 153; 175 |
| Its send p99, ms | 61; 66; 86 | 86; 148; 78 | 57; 55; 59 |
| Send p99 at 18,000 | 15; 16; 15 | **238; 819; 23** | 20; 14; 18 |
| At 20,000 | 164; 18; 21 | **37; 1,573; 655** | 17; 17; 24 |

- Every new run over HTTP/1.1 has a step, at 18,000 or 20,000, with a p99.9 of 2 to 3 s. Two old runs have one of over a second, at 20,000 and 23,000. **The cause was not traced.** The first suspect is the spill of clients to the shards' threads, which had [just been put back](the-saturated-rate.md).
- HTTP/2 ran second on the same nodes, which were therefore warmer.
- A step counts only if 98% of its rate was served, and in 8 s the measure's own edges take about 1% of that. This cost the old build's first run its 18,000 (3,000 a core), and HTTP/2's first its 23,000 (3,833). By p99 alone the old median is still 3,000.

### Is it the spill?

We suspected that [the earlier spill of clients](../modules/transport/src/main/java/com/tidewell/tideq/transport/ThreadPools.java), which `254885f1` had put back, made those stalls. So we alternated the last build, `d96fc1b6`, with the same less that commit. The command was as above, without HTTP/2.

| | `d96fc1b6` | With the later spill |
|---|---|---|
| A core, with send p99 within 20 ms | 3,000; 3,000; 3,000 | 3,333; 2,666; 2,666 |
| Send p99 at 18,000, ms | 20; 17; 15 | 90; 139; 47 |
| At 20,000 | 2,032; 23; 23 | 18; 57; 27 |
| The worst p99.9 of any step, s | 4.7; 0.06; 1.4 | 0.16; 0.72; 0.11 |
| Closed loop: µs | 188; 192; 212 | 183; 171; 178 |

The later spill carries no more within 20 ms, so it stays out. Only the earlier one stalled for over a second, though, so the guess may be half right. The same code had given 2,333 to 2,666 an hour before: steps of 8 s cannot tell this release from the last.

## On sixteen cores

Build `dc061b5e`, with `benchmarks/cost.sh real saturated`. The host withheld 10 s in the old build's first run, and under 2 s in the others.

| | Old | New |
|---|---|---|
| Saturated: messages/s | 53,556; 56,413; 55,137 | 54,604; 56,273; 56,159 |
| Its µs a message | 237; 224; 227 | 220; 212; 215 |
| Its send p99, ms | 33; 32; 34 | 29; 29; 28 |
| At 17,000 a second: µs | 266; 241; 257 | 287; 222; 274 |
| Its send p50, ms | 8.4; 8.7; 8.7 | 7.9; 7.6; 7.5 |
| Its send p99 | 16; 20; 19 | **123;** 14; 13 |
| Its send p99.9 | 28; 38; 51 | **1,546;** 25; 25 |

The [lost saturated rate](second-timing-of-the-new-controls.md) is back. The first new run has a stall like those on six cores.

## Faults and overload

Build `97db0af6`, which lacks one later change to how the balancer retries receives. Two clusters ran side by side. One had the balancer, on each build in turn. The other always ran the new build: the fleet beside the old balancer, and dialling clients beside the new.
So the balancer's neighbours differed, and the old build had the overloads next door. The host withheld 343, 12 and 2 s of CPU in the old balancer's runs, and 97, 1 and 30 s in the new one's. Those runs are kept.

```sh
stress="bin/stress --nodes 3 --cores 1 --ceiling 12439 --calm 4 --rest 1 --launcher BUILD/bin/tideq"
$stress --clients balancer --warm 0 ramp freeze --after 6 pause --seconds 5 --after 6 kill --after 18
$stress --clients dialling --warm 0 ramp freeze --after 6 kill --after 18
$stress --clients fleet --warm 30 flood --seconds 12 overload --times 2 --seconds 20 --after 12 overload --times 3 --seconds 20 --after 12
```

| Slowest send or delete, ms | Old, balancer | New, balancer | New, dialling |
|---|---|---|---|
| From cold | 7,012; 5,833; 248 | 135; 62; 251 | 4,391; 118; 222 |
| All stop for 0.7 s | 983; 774; 3,015 | 1,286; 840; 905 | 9,306; 4,522; 5,308 |
| A node is paused | 1,114; 354; 352 | 383; 328; 365 | |
| It goes on | 3,506; 3,670; 1,212 | 2,474; 565; 930 | |
| Calls through it | 5,505; 5,734; 5,276 | 5,734; 5,243; 6,095 | |
| A node is killed | 1,434; 1,327; 303 | 586; 209; 651 | 5,931; 2,621; 5,374 |
| It returns | 7,832; 1,098; 350 | 328; 125; 160 | **80,216;** 160; **62,652** |
| Calls through it | 7,995; 2,507; 565 | 717; 1,442; 1,327 | 93,848; 430; 74,449 |
| Dials in the kill | 485; 453; 319 | 445; 586; 409 | 313,468; 2,431; 242,340 |

The dialling client collapsed in the two runs in which the host withheld CPU, as the old build did [in its baseline](three-kinds-of-client.md). [The plot's data](../benchmarks/results/kill-timeline.tsv) ends at 70 s, before the old build's slowest call.

| New, fleet | |
|---|---|
| A flood: the quiet tenant's p99, ms | 344; 205; 102, for goals of 131; 35; 86 |
| The steady tenants' p99 | 262; 344; 98 |
| The flood's part of what is spare, % | 76; 55; 121 |
| Twice the ceiling: % of it served | 82; 93; 109 |
| Its new terms | 14; 2; 4 |
| Three times | 73; 104; 110, with no new term |
| Seconds to clear the backlog, after twice and three times | Over 12 in both; 10 and 11; over 12 and 11 |

No leader was accused in any run. The 12 s after each overload were too short to see the p99 return. **Twice the ceiling did worse than in [the second timing](second-timing-of-the-new-controls.md),** where it had a cluster to itself and no new term. Here it followed the flood.

## A node for tests, and fair queues

Build `aaa36b82`, on three cores of a busy machine. `ephemeral.py` was ready in 2.47, 2.61 and 2.80 s, used 159 MB each time, and re-created a queue in at most 119, 84 and 104 ms. In one run of `fair.py 1000000` the quiet message came in receives 4, 2, 2 and 2.

## Not measured

A rolling restart, a lost zone, a power cut and the herds on one machine; the fleet's stalls without a balancer; a pause under dialling clients; nine nodes; the ten minutes on six cores; and the cost of each feature. [The older figures](figures-of-0.3.0.md) have left the manual.

## Other queues

Build `6efabdde`, with the settings of [the last comparison](peers-in-0.3.0.md). Each system had five cores, and its driver five more. To fit the time, two ran side by side: the two builds of Tideq, then Kafka and unbatched Pulsar, then Tideq's batches and Pulsar's.
In all 18 runs every message was delivered once and unchanged, with no error.

```sh
benchmarks/peers/run.sh WORK SYSTEM SETTINGS --phases half,half,saturate --rate 3000 --warmup 10 --duration 15
```

| System | Messages/s | µs a message | Of which compiling | Server cores | At 3,000/s: µs | Send p50, ms | Send p99 |
|---|---|---|---|---|---|---|---|
| Old, single calls | 17,138; 16,814; 19,053 | 186; 194; 167 | 8; 11; 6 | 3.2; 3.3; 3.2 | 730; 731; 693 | 2.4; 2.3; 2.3 | 31; 5.1; 5.9 |
| New, single calls | 17,149; 16,631; 19,146 | 184; 184; 163 | 6; 9; 6 | 3.2; 3.1; 3.1 | 657; 673; 673 | 2.4; 2.3; 2.2 | 26; 5.5; 4.5 |
| Kafka, flushing | 17,367; 15,271; 18,741 | 245; 228; 223 | 9; 9; 10 | 4.3; 3.5; 4.2 | 1,492; 1,431; 1,432 | 227; 666; 272 | 919; 1,424; 992 |
| Pulsar, unbatched | 9,705; 11,293; 12,057 | 487; 380; 387 | 14; 15; 14 | 4.7; 4.3; 4.7 | 1,350; 1,377; 1,372 | 4.6; 5.0; 4.6 | 73; 47; 31 |
| Pulsar, batching | 23,526; 39,189; 47,237 | 85; 70; 59 | 16; 13; 8 | 2.0; 2.8; 2.8 | 629; 555; 549 | 388; 386; 383 | 1,005; 1,004; 1,004 |
| New, batches of 10: **spoiled** | 8,601; 2,936; 4,598 | 132; 237; 200 | 29; 91; 75 | 1.1; 0.7; 0.9 | 409; 388; 356 | 1.7; 1.6; 1.6 | 14; 19; 21 |

**Pairing the two batching systems was a mistake.** Tideq's nodes were mostly idle, and Pulsar too was slower than ever before. We infer that they filled the disk's bandwidth, and that Pulsar's 32 times larger window took most of it. The disk was not watched.
To rule out a fault of the build, both builds then ran batches in turn, with their driver, on three cores of a busy machine. They warmed for 25 s and were timed for 10. The manual has the new build's CPU from these.

| Batches of 10 | Messages/s | µs a message |
|---|---|---|
| Old | 18,851; 18,893; 19,998 | 102; 100; 96 |
| New: `2cbe1669` twice, then `8a7e8f60` | 24,401; 22,321; 23,936 | 84; 96; 84 |

Single calls cost 1 to 5% less than on the last release, where the goal was 96 µs. NATS, RabbitMQ, Kafka's default and the kills were not run again.
