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
The series itself then measured a quarter more. Its first run waited 137 s for the host's CPUs and the others 1 to 3 s, so the calibration was probably slowed likewise.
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

## Second series: lost nodes, a lost zone and overload

On `badabc66`, with N = 34,800, the higher of the two medians above. The steady load was 20,880.
A ran `ceiling pause kill power zone --seconds 15 zone --seconds 40`, and B `flood overload --times 1.2 overload --times 2 overload --times 3`.

**The old release's first run was again slowed by the host.** It waited 282 s for CPUs, and the others 3 to 5 s. Its backlog had not gone when the pause began, so that figure says nothing of a pause. It stays in the ranges.

| Case | Figure | Old | New |
|---|---|---|---|
| Ceiling | Messages a second | 20,376; 32,772; 35,184 | 30,305; 33,093; 31,085 |
| Pause | Slowest in the calm before | 10,486; 75; 144 | 100; 242; 102 |
| | While away | 9,699; 274; 281 | 395; 410; 291 |
| | On return | 11,993; 5,112; 2,982 | 885; 643; 1,769 |
| | New connections | 8,220; 17,743; 9,404 | 316; 210; 445 |
| | Healthy leaders accused | 4; 0; 0 | 0; 0; 0 |
| Kill | Slowest in the calm before | 219; 158; 89 | 249; 101; 164 |
| | While away | 3,981; 2,048; 422 | 2,671; 2,736; 537 |
| | On return | 4,014; 1,729; 729 | 631; 1,270; 1,044 |
| | New connections | 4,797; 1,370; 455 | 4,719; 6,368; 909 |
| Power cut | Slowest in the calm before | 1,204; 276; 162 | 121; 92; 61 |
| | While away | 360; 305; 276 | 373; 328; 303 |
| | On return | 4,522; 1,450; 1,303 | 4,555; 1,597; 1,237 |
| | New connections | 951; 1,037; 925 | 9,220; 1,125; 550 |
| Zone, 15 s | Slowest send in the cut | 5,243; 346; 1,466 | 3,719; 1,638; 477 |
| | On return | 16,187; 10,420; 5,931 | 7,176; 11,141; 9,372 |
| | Worst 5 s, % | 54.6; 61.4; 66.3 | 88.3; 76.9; 81.5 |
| | Healthy leaders accused | 0; 0; 0 | 0; 0; 0 |
| | Seconds to even leads | 38; 18; 18 | 12; 14; 17 |
| | New connections | 25,777; 16,636; 21,728 | 13,043; 26,801; 27,792 |
| | Failed attempts | 13,051; 1,982; 3,987 | 15,861; 25,609; 16,652 |
| Zone, 40 s | Slowest send in the cut | 3,211; 2,851; 516 | 684; 1,647; 582 |
| | On return | 13,894; 10,158; 8,192 | 6,849; 7,832; 5,734 |
| | Worst 5 s, % | 57.8; 71.6; 60.9 | 85.6; 88.5; 88.5 |
| | Healthy leaders accused | 4; 0; 5 | 0; 0; 0 |
| | Seconds to even leads | 27; 25; 23 | 18; 19; 22 |
| | New connections | 23,546; 7,881; 9,628 | 11,385; 7,803; 7,624 |
| | Failed attempts | 20,233; 3,433; 2,494 | 40,198; 42,699; 13,366 |
| Flood | Its messages a second | 5,913; 8,034; 8,215 | 7,428; 8,670; 10,037 |
| | All tenants, % of N | 69; 88; 89 | 79; 89; 89 |
| | The others, % of their rate | 86; 107; 109 | 96; 106; 101 |
| | The quiet tenant's p99 | 721; 1,180; 918 | 590; 1,180; 1,245 |
| | Twice its calm p99 | 127; 64; 147 | 86; 66; 45 |
| | The others' p99 | 7,864; 2,621; 4,194 | 5,505; 1,704; 1,507 |
| 1.2 times N, timeouts of 2 s | Goodput, % of N | 89.4; 97.0; 97.2 | 87.2; 83.0; 91.3 |
| | Worst 5 s, % | 82; 82; 75 | 81; 64; 79 |
| | Leaders accused | 0; 9; 0 | 0; 5; 8 |
| | New terms | 18; 36; 46 | 50; 91; 108 |
| | Seconds to clear, and then to a normal p99 | 16+0; 12+1; 15+0 | 21+0; 17+over 13; 18+0 |
| | New connections | 12,282; 14,717; 28,352 | 23,600; 42,600; 36,517 |
| | Failed attempts | 10,355; 4,701; 21,087 | 158,221; 188,601; 112,137 |
| 2 times | Goodput, % of N | 89.8; 100; 104 | 81.7; 82.7; 89.0 |
| | Worst 5 s, % | 81; 89; 90 | 67; 67; 77 |
| | Leaders accused | 2; 0; 1 | 0; 0; 0 |
| | New terms | 1; 0; 38 | 6; 0; 26 |
| | Seconds to clear, and then to a normal p99 | 18+1; 18+0; 12+0 | 18+0; 17+1; 13+1 |
| | New connections | 4,568; 13,301; 17,212 | 25,794; 27,601; 30,226 |
| | Failed attempts | 784; 7,286; 8,824 | 247,542; 280,994; 199,743 |
| 3 times | Goodput, % of N | 103; 109; 118 | 92.5; 90.1; 91.0 |
| | Worst 5 s, % | 88; 89; 87 | 77; 73; 77 |
| | Leaders accused | 0; 0; 0 | 0; 0; 0 |
| | New terms | 10; 0; 0 | 12; 2; 0 |
| | Seconds to clear, and then to a normal p99 | 20+0; 9+1; 9+1 | 18+0; 17+1; 16+1 |
| | New connections | 21,289; 16,337; 15,765 | 29,474; 27,539; 31,257 |
| | Failed attempts | 23,746; 7,790; 5,666 | 201,546; 248,970; 265,176 |

All messages passed: 66.8 million on the old release, and 65.3 million on the new.

## Third series: slow nodes, restarts and patient clients

On `4bcda02c`, with the same N. A ran `slow-disk slow-net lossy-net slow-cpu restart --count 2`. B ran `ceiling`, and `overload --timeout 15` at 1.2, 2 and 3 times.
Only two of nine nodes were restarted, since each takes the new release over a minute on one core. The first run waited 294 s for CPUs, and the others 3 to 4 s.

| Case | Figure | Old | New |
|---|---|---|---|
| Ceiling | Messages a second | 26,178; 32,938; 36,711 | 30,033; 33,766; 33,543 |
| Slow disk | p99 after 5 s | 197; 164; 45 | 64; 25; 29 |
| | Twice the calm p99 | 6,291; 70; 74 | 55; 57; 43 |
| | Slowest | 12,386; 3,490; 326 | 520; 254; 285 |
| | % of calls that it led after 5 s, from 11 or 12 | 0.5; 0; 0 | 0; 0; 0 |
| Slow network | p99 after 5 s | 86; 127; 721 | 28; 26; 27 |
| | Twice the calm p99 | 131; 47; 197 | 47; 41; 45 |
| | Slowest | 225; 2,441; 6,324 | 159; 196; 313 |
| | % led | 10.5; 11.2; 11.5 | 0; 0; 0 |
| Lossy network | p99 after 5 s | 139; 35; 33 | 24; 25; 21 |
| | Twice the calm p99 | 197; 82; 53 | 37; 37; 39 |
| | Slowest | 481; 194; 114 | 82; 138; 72 |
| | % led | 10.4; 11.2; 11.5 | 11.2; 11.1; 10.9 |
| A quarter of the CPU | p99 after 5 s | 37; 39; 45 | 25; 22; 17 |
| | Twice the calm p99 | 139; 45; 78 | 51; 39; 39 |
| | Slowest | 1,327; 1,999; 1,950 | 1,065; 877; 1,090 |
| | % led | 0; 0; 0 | 0; 0; 0 |
| Restart | Slowest | 2,097; 2,064; 1,679 | 492; 3,834; 4,112 |
| | p99 | 188; 180; 205 | 29; 43; 66 |
| | Failed attempts | 152; 143; 95 | 0; 0; 22 |
| | New connections | 1,268; 4,765; 2,877 | 895; 1,416; 5,460 |
| | Seconds that the case took | 63; 62; 62 | 146; 173; 156 |
| 1.2 times N, timeouts of 15 s | Goodput, % of N | 81.6; 96.5; 91.8 | 89.2; 85.8; 94.3 |
| | Leaders accused | 2; 4; 6 | 6; 3; 0 |
| | Seconds to clear, and then to a normal p99 | 22+0; 13+0; 19+0 | 14+0; 19+1; 22+1 |
| | Failed attempts | 0; 0; 0 | 218,027; 197,373; 235,589 |
| 2 times | Goodput, % of N | 89.4; 118; 113 | 92.5; 90.6; 97.7 |
| | Leaders accused | 5; 0; 2 | 0; 0; 0 |
| | Seconds to clear, and then to a normal p99 | 15+5; 13+0; 13+0 | 18+1; 16+4; 12+0 |
| | Failed attempts | 0; 0; 0 | 213,487; 206,316; 199,417 |
| 3 times | Goodput, % of N | 112; 110; 122 | 104; 86.8; 90.6 |
| | Leaders accused | 0; 0; 6 | 0; 3; 0 |
| | Seconds to clear, and then to a normal p99 | 13+1; 11+0; 11+1 | 13+0; 23+0; 15+1 |
| | Failed attempts | 0; 0; 0 | 176,046; 258,579; 205,042 |

All messages passed: 58.8 million on the old release, and 63.0 million on the new. No slow node regained a lead. After 5 s the new release told balancers to spare the node, except on the lossy network. The old never did.

The new release also repeated [the pause of 3 s among three nodes](handshakes.md) five times, on eight cores each. It served 105, 103, 100, 102 and 98% of the offer, against a target of 85.

The five-minute cut, `rebuild`, `cold`, `purge`, `sweep`, `narrow-net`, `--haproxy`, the retry storm and the paced tenant were not run.

## What we make of it

No run was profiled, so the causes are inferred.

- **We expected 0.2.0 to collapse under overload, and it did not.** With timeouts of 2 s the new release serves 10 to 17% less than the old. Its clients see 15 to 35 times the failed attempts, and dial about twice as often. They are as many with timeouts of 15 s, so they are probably its early 503s, whose retries cost CPU. That is the first thing to try changing.
- **The clear gain is a lost zone's rate,** and that no healthy leader is accused meanwhile. A paused node's return no longer makes clients dial in thousands.
- **Returns hurt more than losses.** In the new release the slowest call came 7 to 22 s after a zone's return, and 12 to 17 s after a node was started following its power cut, long before it was ready.
- **A kill is no better than before.** The runs with more dials had the slower calls, as [found earlier](kills-and-returns.md).

## What to distrust

- On all three machines the first run, always of 0.2.0, waited for the host. That is hardly chance: we suspect the first touch of a new machine's memory. Discard a run first, next time.
- At "60% of the ceiling" the nodes used about 90% of their one core. Calm seconds had calls of up to 249 ms in the new release, so this rig can hardly meet a target of 100 or 250 ms.
- In overloads and floods the generators used 5.3 to 5.7 of their 6 cores. The quiet tenant's generator shares them, so its p99 includes its own waits.
- The closed loop understates capacity: with a backlog, 0.2.0 served up to 118% of it.
- Before the second series' overloads, the worst calm second had a p99 of 360 to 1,376 ms. "Normal" is twice the calm p99, so that test was lax.
- "Accused" counts the replicas that sought an election. Terms also count hand-overs, so neither is the number of elections.
