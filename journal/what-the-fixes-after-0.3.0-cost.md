# What the fixes after 0.3.0 cost

The main job costs no more than in 0.3.0, and a topic's copy about a fifth more.

## At `cfd96a4f`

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

## Again, at `3c6db0d2`

The same commands, on the same kind of machine. Every message passed its checks.

| Figure | 0.3.0 | `3c6db0d2` |
|---|---|---|
| CPU a message at 17,000 a second, µs | 286; 278; 270 | 304; 252; 245 |
| Its send p99, ms | 75; 19; 20 | 45; 16; 15 |
| Saturated, thousand messages a second | 69.5; 70.2; 74.2 | 67.2; 72.4; 74.2 |
| CPU a topic's copy at 15,000 a second, µs | 204; 198; 227 | 227; 244; 241 |
| Median from publish to receive, ms | 16.2; 13.9; 15.2 | 18.3; 16.7; 18.9 |
| Seconds that the run's cores waited for their host | 5; 18; 2 | 25; 4; 2 |

The main job shows no cost, so the 9% above was most likely noise. **A topic's copy takes 18% more CPU and 3 ms longer,** by the medians. It now carries some 60 bytes more, for recovery and for its readers; we did not time those fixes apart.
FIFO queues, wide queues and redrives were not timed.

## Again, at `74faa18f`

The same kind of machine, with `benchmarks/cost.sh real saturated fifo`. Every message passed its checks.

| Figure | 0.3.0 | `74faa18f` |
|---|---|---|
| CPU a message at 17,000 a second, µs | 402; 238; 332 | 259; 246; 272 |
| Its send p99, ms | 149; 14; 68 | 17; 19; 43 |
| Saturated, thousand messages a second | 61.4; 70.5; 68.7 | 71.2; 67.3; 70.7 |
| CPU a FIFO message at 17,000 a second, µs | 682; 233; 242 | 234; 227; 248 |
| Seconds that the run's cores waited for their host | 152; 10; 38 | 13; 16; 5 |

Two of 0.3.0's runs were disturbed by their host, so its medians flatter the new build. Against its one quiet run, the main job takes 4 to 15% more CPU at the steady load, and saturation and FIFO queues are level. Topics, and FIFO groups behind delays, were not timed.

## Again, at `6f9f7b1b`

The same command and kind of machine, after sends began to keep [traces](bugs/retried-send-in-both-queues.md). Every message passed its checks.

| Figure | 0.3.0 | `6f9f7b1b` |
|---|---|---|
| CPU a message at 17,000 a second, µs | 288; 470; 322 | 265; 428; 331 |
| Its send p99, ms | 63; 1,479; 28 | 19; 323; 58 |
| Saturated, thousand messages a second | 73.8; 61.0; 71.7 | 72.4; 68.8; 68.8 |
| CPU a FIFO message at 17,000 a second, µs | 204; 669; 233 | 280; 279; 245 |
| Seconds that the run's cores waited for their host | 2; 143; 98 | 4; 52; 43 |

Only the first pair had a quiet host. In it the main job is level, and a FIFO message takes 37% more CPU. No replica was down, so these runs do not show what a traced send costs.

## Last, at `be213831`

`benchmarks/cost.sh real fifo`, and every host was quiet. Every message passed its checks.

| Figure | 0.3.0 | `be213831` |
|---|---|---|
| CPU a message at 17,000 a second, µs | 263; 257; 248 | 288; 391; 250 |
| Its send p99, ms | 48; 17; 17 | 171; 304; 25 |
| CPU a FIFO message at 17,000 a second, µs | 242; 234; 226 | 229; 219; 689 |

**By the medians the main job takes 12% more CPU, and its send p99 is ten times as high.** Two of the three runs were slow, and we did not find out why. The warm-up is only 18 s, and 0.3.0 has had such runs in earlier tables, though mostly on a busy host.
FIFO queues are level but for one run, whose median send took 1.7 ms in place of 8.5. 0.3.0 has had that kind of run too.
