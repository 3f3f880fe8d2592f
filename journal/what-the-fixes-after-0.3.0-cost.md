# What the fixes after 0.3.0 cost

Under steady load we measured no cost. Saturated, the median fell by 9%, which these runs cannot tell from their host's noise.

0.3.0 and `cfd96a4f` took turns on one machine of 32 cores, three times each. Every message passed its checks.

```sh
BENCH_ARGS="--warmup 18s --duration 12s" benchmarks/cost.sh real saturated
benchmarks/topics.sh topic -- --warmup 15s --duration 10s
```

| Figure | 0.3.0 | `cfd96a4f` |
|---|---|---|
| CPU a message at 17,000 a second, µs | 297; 256; 260 | 273; 257; 260 |
| Its send p99, ms | 64; 16; 14 | 23; 18; 19 |
| Saturated, thousand messages a second | 67.4; 72.7; 77.2 | 76.6; 65.4; 66.3 |
| CPU a topic's copy at 15,000 a second, µs | 218; 230; 247 | 230; 217; 236 |
| Median from publish to receive, ms | 14.4; 16.8; 17.0 | 18.7; 16.8; 18.4 |
| Seconds that the run's cores waited for their host | 18; 8; 2 | 2; 39; 24 |

The saturated rate follows the last row. The two runs that hardly waited gave 77.2 and 76.6.

A copy takes about 1.6 ms longer. Each batch now makes one more write, which may be why. Fixes after `cfd96a4f` were not timed: among them, receives compare a payload's account, and publishes carry their fallbacks' names.
