# What the first fixes of 0.4.1 cost the main job

**Result.** Nothing that three runs can show.

The fixes touch each call a little: a date from several clocks, deadlines that leave pauses out, a check of the term, a tenant's name for billing, and a smaller share for caches. They were timed together, and not one by one.

`benchmarks/per-core.sh 12000 14000 16000 18000 20000` with `WARM=45 HOLD=8` ran on a quiet machine of 32 cores, with the nodes on six. Both builds had 0.4.0's generator, and ran in turn. No backup was on. Every message was checked.

| | 0.4.0 (`8c09bfe9`) | `8b261621` |
|---|--:|--:|
| Messages a second a core, with send p99 within 20 ms | 2,000, 2,333, 2,333 | 2,333, 2,666, 3,000 |
| Closed loop, thousands a second | 24.2, 26.1, 29.3 | 28.4, 29.1, 31.4 |
| Its µs a message | 238, 219, 192 | 201, 196, 182 |
| µs a message at 16,000 | 306, 268, 240 | 267, 256, 247 |
| Send p99 at 20,000, ms | 74, 29, 30 | 35, 410, 254 |

We claim no gain. Both builds got faster from run to run, and the new one always ran second.

The last row is worse in two runs of three, each with a p99.9 of over 2 s. 0.4.0 had one such stall, at 16,000. They look like the known stalls over HTTP/1.1, but were not traced, and three runs cannot say whether they have become more frequent.
