# What the fixes of 0.2.0 cost the main job

**Result.** Nothing that three pairs of runs can show. Each [bug's file](bugs.md) has its own cost in waits and refusals.

`benchmarks/headline.sh --warmup 25s --duration 10s`, alternately, on an otherwise idle 32-core AMD EPYC virtual machine. Every check passed, and no attempt failed.

| Series | Build | Messages/s, in order | Server CPU a message, µs | Send p99, ms |
|---|---|---|---|---|
| First | `b58331c9` | 48,687; 57,730; 73,976 | 270; 259; 230 | 45; 36; 31 |
| | `3dc069ce` | 54,384; 62,228; 83,513 | 266; 254; 216 | 39; 33; 30 |
| Second | `b58331c9` | 98,336; 94,989; 99,778 | 197; 201; 192 | 23; 24; 23 |
| | `edd25d3b` | 98,634; 95,433; 98,491 | 197; 202; 196 | 24; 24; 24 |
| Third | `b58331c9` | 77,081; 81,943; 102,078 | 227; 217; 187 | 32; 30; 23 |
| | `d6e3ec8a` | 83,386; 94,755; 87,414 | 218; 200; 212 | 31; 27; 28 |

The host was shared. In the first series it grew quicker with every run, and the newer build always ran second, so its lead is no gain. In the second it was steady, and the medians differ by 0.2%. In the third it was unsteady again, and the runs of each build differ by more than the builds do.
Runs so short retire no records, so the sweeper's [extra reads](bugs/retired-late.md) are not measured. The job changes no visibility and retries nothing, so neither are those paths.
