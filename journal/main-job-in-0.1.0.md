# The main job in 0.1.0

**A record of 0.1.0's data path,** which has since been [rebuilt](rebuilding-the-data-path.md). [Performance](../docs/performance/one-machine.md) defines the main job, and has today's figures.

## Hardware and method

Three nodes with default settings and the generator share one 32-core AMD EPYC virtual machine, with 125 GiB and one virtual disk,
and talk over loopback. [Benchmarking](../docs/internals/benchmarking.md) says what is counted and checked. No run lost, duplicated or changed a message.

**The host is shared, and its speed varies twofold within an hour.** The generator's own CPU time shows which state it was in: in a closed loop it took
51 µs a message on the *quiet* host, and 92 to 104 on the *busy* one. The quiet runs are of `bfd8471`. The busy ones are of `dac365c`, which
adds fixes for failures. The host was not quiet again for those.

## Rates

Each figure is a run of `benchmarks/headline.sh` with the options shown.

| Work | Host | Options | Messages/s | CPU a message | Send p50 / p99 / p99.9, ms | Send to receive p99, ms |
|---|---|---|--:|--:|---|--:|
| Main job for 10 minutes | Quiet | `--rate 100000 --warmup 40s --duration 600s` | 99,976 | 163 µs | 5.4 / 28 / 51 | 36 |
| | Busy | The same with `--rate 50000` | 49,991 | 351 µs | 7.5 / 36 / 63 | 48 |
| Main job, closed loop | Quiet | `--window 2048 --warmup 22s --duration 12s` | 124,228 | 139 µs | 5.8 / 20 / 31 | 29 |
| | Busy | The same with `--warmup 20s` | 64,765; 64,691; 68,097 | 293; 295; 283 µs | 11 / 34 to 39 / 47 to 62 | 44 to 54 |
| | Busiest | The same with `--warmup 18s --duration 6s` | 58,434 | 340 µs | 13 / 40 / 57 | 52 |
| Batches of 10, incompressible | Busy | `--batch 10 --queues 1000 --body random --window 4096 --warmup 14s --duration 15s` | 127,756; 122,550 | 123; 124 µs | 11 to 12 / 29 to 36 / 40 to 65 | 42 to 62 |
| The same on one queue | Busy | `--batch 10 --queues 1 --tenants 1 --body random --window 2048 --warmup 10s --duration 15s` | 70,443 | 103 µs | 11 / 21 / 28 | 30 |

Only the ten-minute runs fill the dedup window and retire records. In the quiet one a second's send p99 was 23 ms at the median and 128 ms at worst, the
slowest message took 212 ms, no call failed, and a node's resident memory peaked at 3.5 GiB. With the host between its two states, 100,000 offered
gave 84,000 to 99,000 and a growing backlog.

## Latency against load

![Send and send-to-receive latency at each offered rate](latency.svg)

`benchmarks/sweep.sh OUT 10000,25000,40000,55000,62000 --warmup 26s --duration 14s`, on the host at its busiest.

| Offered a second | CPU a message | Send p50 / p99 / p99.9, ms | Send to receive p50 / p99 / p99.9, ms |
|--:|--:|---|---|
| 10,000 | 1,172 µs | 2.8 / 11 / 26 | 4.3 / 15 / 28 |
| 25,000 | 571 µs | 5.4 / 18 / 29 | 8.2 / 23 / 36 |
| 40,000 | 406 µs | 6.3 / 24 / 33 | 9.5 / 31 / 44 |
| 55,000 | 322 µs | 12 / 65 / 97 | 18 / 87 / 123 |
| 62,000 | 304 µs | 16 / 74 / 101 | 23 / 99 / 134 |

A lightly loaded node wakes a thread and syncs for nearly every step, so it spends more on each message.

## Stalls

The stall is the slowest send, receive or delete, so it includes working off what piled up. No call needed over three attempts.

`benchmarks/stall.sh FAULT --rate 40000 --warmup 22s`, with `PAUSE_FOR=4`, on the busy host. That is 60 to 68% of its peak.

| Fault | Longest stall, s | Caught up after, s |
|---|---|---|
| SIGKILL of one node | 0.41, 0.44, 0.69, 0.79, 0.85, 0.92, 0.99 | |
| One node paused for 4 s | 1.18 | 2 |
| One node cut off for 4 s | 1.34 | 2 |
| SIGKILL, and a start 4 s later; `6f486ea` at 60,000 a second on 20 busy cores | 1.43, 1.50, 2.68 | 17, 16, 18 |

About 0.1 s of a kill passes before the dead process's sockets close, and the elections take 0.05 s. The rest is two nodes doing the work of three. A restart's
stall comes about 10 s after the start, when the node takes clients and leads on code that is not compiled yet, and competes with the others for the cores.

In the pause and the cut, `BYSTANDER=1000` timed a queue that the victim did not lead. A second's send p99 was 29 to 175 ms before the fault, up to
415 ms during it, and 627 and 527 ms in the catch-up.

Two nodes need enough loops for the work of three. With 4 loops each they completed 45,000 to 52,000 messages a second, and the backlog grew.

## Against the goals

Where the host was never quiet for this build, the verdict also gives an earlier build's figure from a faster day.

| Goal | Verdict |
|---|---|
| Main job: 100,000 a second at 200 µs, send p99 20 ms, send-to-receive p99 50 ms | On the quiet host, three of four are met, and **send p99 is missed**: the collector stops one of the four processes for some 6 ms about eight times a second. On the busy host rate and CPU are **missed**. |
| Batches: 150,000 a second at 100 µs | **Missed** on the busy host. `20b68b2` did 149,165 at 90 µs. |
| One queue in batches: 80,000 a second | **Missed,** but for [one run](one-busy-queue.md). One loop does all of a shard's work. [Widen](../docs/apps/wide-queues.md) such a queue. |
| At 10,000 a second: p99 of 3 ms and 6 ms | **Missed.** A second run on the busy host had 6.8 and 9.4 ms, and `20b68b2` 3.6 and 5.6. |
| Stall of 0.5 s after a kill | **Missed** in five runs of seven |
| Stall of 1.5 s in a pause or a cut | Met, but the other shards' p99 is **missed** |
