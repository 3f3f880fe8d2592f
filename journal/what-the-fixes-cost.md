# What the fixes of 0.2.0 cost the main job

**Result.** Nothing that three pairs of runs can show. Each [bug's file](bugs.md) has its own cost in waits and refusals.

`benchmarks/headline.sh --warmup 25s --duration 10s`, alternately, on an otherwise idle 32-core AMD EPYC virtual machine. Every check passed, and no attempt failed.

| Build | Messages/s, in order | Server CPU a message, µs | Send p99, ms |
|---|---|---|---|
| `b58331c9` | 48,687; 57,730; 73,976 | 270; 259; 230 | 45; 36; 31 |
| `3dc069ce` | 54,384; 62,228; 83,513 | 266; 254; 216 | 39; 33; 30 |

The host was shared, and grew quicker with every run. The newer build always ran second, so its lead is no gain, and a loss of a few percent would not show.
Runs so short retire no records, so the sweeper's [extra reads](bug-retired-late.md) are not measured. Nor are the fixes after `3dc069ce`.
