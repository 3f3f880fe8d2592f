# What features cost in 0.1.0

**A record of 0.1.0's data path,** which has since been [rebuilt](rebuilding-the-data-path.md). [Performance](../docs/performance/one-machine.md) has today's figures, and [Benchmarking](../docs/internals/benchmarking.md) the method.

The goal is that each feature keeps 75% of the main job's rate. Each does; dead-lettering has the least to spare.

```sh
benchmarks/headline.sh --window 2048 --warmup 20s --duration 10s --seed 204 OPTIONS
```

The main job is unbatched 4 KB JSON messages on 60,000 Zipf queues of 3,000 tenants, in a closed loop. Three nodes of commit
`dac365c` and the generator had the 32 cores of a shared host, at a busy time. The kinds of work took turns with the plain job,
each run on a fresh cluster. All passed their checks with no failed attempt.

| Work | Options | Messages/s in each run | Of the plain median | Server CPU in each run, µs a message |
|---|---|---|--:|---|
| Plain |  | 68,069; 69,218; 67,710; 67,195 | 100% | 285, 277, 289, 290 |
| FIFO | `--fifo 1000` | 65,827 | 97% | 296 |
| Delays | `--delay 1 --connections 3072 --window 400000` | 65,045 | 96% | 303 |
| Dead letters | `--dead-letter 10` | 53,668; 52,518 | 79%, 77% | 359, 376 |
| Query protocol | `--query` | 61,289 | 90% | 313 |
| TLS | `TIDEQ_DEV_ARGS=--tls` in the environment | 56,829 | 84% | 342 |

On 12 cores beside other work, `952556f` kept only 69% with dead letters, by the median of four runs.

## What each run does

| Work | Detail |
|---|---|
| FIFO | Each queue has 1,000 groups, and each send a dedup ID. Few groups would limit the rate, as a group hands out one batch at a time. The run does not check order. |
| Delays | Every message waits a second, and is then asked for. The window is too large to matter, so the connections set the load, with about as many calls under way as in a plain run. The backlog did not grow. |
| Dead letters | Each queue has its own dead-letter queue, so there are 120,000. A tenth of the messages are received, released, moved by a further receive, and then received and deleted there: six calls in place of three. A larger share would cost more. |
| Query protocol | Sends, receives and deletes are forms with XML answers. The generator spends about 124 µs on a message in place of 93, on the same cores. |
| TLS | The generator spends about 125 µs on a message. Connections are kept alive, so handshakes hardly count. |

## Against an earlier build

The plain job may lose at most 5% to later changes. Run alternately with the closed loops of `dac365c`, the earlier `4a1dab4`, which
had been the fastest build, did 63,485, 66,041 and 64,211 messages a second. So the median has risen by 1%, which is within the noise. Its send p99 was 47 to 58 ms.

Not measured: features in batches or in combination, long delays, and redrive tasks.
