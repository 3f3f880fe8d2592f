# Faults and overload: three runs of each release

Earlier figures from [`bin/stress`](nine-nodes-on-one-machine.md) were single runs on a busy machine. These alternate 0.2.0 (`b749a7e8`, "old") and 0.3.0 ("new"), three times each, with the new harness and generator for both.

Each series had a fresh virtual machine with 32 cores (AMD EPYC) and 128 GB, whose host had other tenants. Two clusters of one release ran side by side, A on cores 0 to 15 and B on 16 to 31. They shared the disk and caches.
Each had one core a node, one for the relay, and six for the generators. A cluster met its cases in turn:

```sh
taskset -c 0-15 bin/stress --calm=12 --ceiling=N --launcher=RELEASE/bin/tideq CASES
```

Cells give the three runs in order. Times are in ms, and of calls through healthy nodes, unless named.

## First series: a ceiling that was too low

On `5217e075`. One run of each release beforehand gave ceilings of 27,776 and 27,108 (old), and 25,643 and 24,988 (new), so N was 27,776.
The series itself then measured a quarter more. Its first run waited 137 s for the host's CPUs and the others 1 to 3 s, so the calibration probably met a busy host too.
**The steady load of 16,665 was thus 48% of the ceiling, not 60%.**

A ran `ceiling zone --seconds 15 zone --seconds 40 pause`, and B `overload --times 2 overload --times 3`.

| Case | Figure | Old | New |
|---|---|---|---|
| Ceiling | Messages a second | 21,344; 34,827; 36,353 | 32,180; 31,025; 35,524 |
| Zone, 15 s | Slowest send in the cut | 3,293; 356; 285 | 371; 410; 473 |
| | On return | 12,648; 8,978; 4,653 | 10,289; 4,325; 4,391 |
| | Worst 5 s, % | 37.1; 55.3; 68.7 | 80.7; 88.2; 90.8 |
| | Healthy leaders accused | 3; 0; 0 | 0; 0; 0 |
| | Seconds to even leads | 20; 15; 15 | 14; 7; 13 |
| | Shards with a replica on the move | 8; 0; 0 | 0; 4; 6 |
| Zone, 40 s | Slowest send in the cut | 436; 307; 309 | 348; 403; 305 |
| | On return | 11,796; 1,663; 6,095 | 2,195; 2,654; 1,638 |
| | Worst 5 s, % | 46.7; 89.2; 65.9 | 94.3; 95.4; 94.1 |
| | Healthy leaders accused | 21; 0; 0 | 0; 0; 0 |
| | Seconds to even leads | 27; 16; 21 | 12; 12; 10 |
| Pause | Slowest while away | 253; 244; 259 | 258; 270; 248 |
| | On return | 81; 522; 305 | 152; 420; 303 |
| 55,552 a second offered | Goodput, % of N | 94; 132; 138 | 97; 119; 121 |
| | Worst 5 s, % | 53; 69; 71 | 65; 74; 70 |
| | Leaders accused | 2; 0; 0 | 2; 0; 6 |
| | New terms | 38; 4; 0 | 50; 38; 46 |
| | Seconds to clear, and then to a normal p99 | 15+0; 10+1; 9+0 | 14+4; 11+0; 11+4 |
| 83,328 a second offered | Goodput, % of N | 118; 140; 148 | 120; 123; 134 |
| | Worst 5 s, % | 101; 108; 128 | 105; 98; 114 |
| | Leaders accused | 0; 0; 0 | 0; 0; 0 |
| | New terms | 0; 0; 0 | 10; 10; 16 |
| | Seconds to clear, and then to a normal p99 | 11+1; 11+1; 9+0 | 12+0; 11+0; 9+1 |

All messages of all twelve clusters passed their checks: 36.8 million on the old release, and 36.1 million on the new.
