# The admission by turns and the quieter leads, timed together

**Finding.** Beside a flood, other tenants now wait a quarter as long as on the last release. Twice the ceiling is served, and a kill through the balancer costs a third.
The dialling client and the cost of a message gained nothing, and **the saturated rate is 16% lower.**

The method is that of [the first timing](first-timing-of-the-new-controls.md): a quiet machine, both builds alternated under one generator, and three one-core nodes for the stalls. Two clusters ran side by side. Every message passed its checks.

| | Build | `641eee0c` | New | Target |
|---|---|---|---|--:|
| A flood of 12 s: the quiet tenant's p99, ms | `cecd467b` | 590, 655, 442 | **115, 147, 246** | 26 to 39 |
| The steady tenants' p99 | | 410, 1,966, 459 | **164, 147, 229** | |
| The flood's part of what is spare, % | | 86, 102, 120 | 114, 111, 71 | 80 |
| A kill, with dialling clients: slowest, s | `cecd467b` | 7.2, 4.2, 4.9 | 4.1, 6.5, 7.7 | 0.5 |
| Its return | | 8.8, 1.8, 0.52 | 2.4, 0.29, 13 | 0.5 |
| A kill, through the balancer | `0aa40974` | 5.0, 5.6, 5.4 | **3.0, 1.1, 1.9** | 0.25 |
| Its return | | 7.5, 7.2, 1.5 | **0.19, 0.37, 0.23** | 0.25 |
| One node's restart, through the balancer | | 0.28, 0.34, 0.33 | 0.28, 0.09, 0.15 | 0.15 |
| Twice the ceiling for 30 s: % of it served | `0aa40974` | 95, 90, 102 | **104, 106, 101,** with no new term | 95 |
| Saturated, on 16 cores: µs a message | `fedc56cd` | 227, 235, 228 | 240, 226, 222 | 155 |
| Its thousands a second | | 56, 54, 55 | **46, 46, 49** | |
| At 17,000 a second: µs | | 225, 262, 267 | 241, 263, 227 | 160 |
| Its send p50, ms | | 8.6, 8.7, 8.6 | 7.5, 7.9, 7.6 | No higher |
| Its send p99 | | 15, 18, 21 | 13, 22, 22 | 20 |

- The kill through the balancer took 0.8 to 1.4 s in the first timing, so it may have become worse since. [The cause](a-kill-behind-the-balancer.md) was found later.
- The build of the first rows still turned back surges of dials, which was [removed later](turning-back-a-surge.md). Its kill was not timed again.
- The new build's runs lasted 16 to 38 s longer, which fits its first rehearsal. So its code may have been warmer.
- The last release's first run through the balancer had stalled before the kill.
- The lower saturated rate was [traced later](the-saturated-rate.md). A message costs the same, so fewer cores were at work. The suspects are the admission's permits, and the later spill of clients to the shards' threads.
