# Slack for pauses, and long turns for slow calls

**Decision.** How full threads may be no longer follows latency. A node keeps slack only when it does so much that its collections reach the p99. Calls that are slow anyway get long turns.
It amends [Threads with one job](threads-with-one-job.md).

## The problem

With one thread for shards and one for clients forced, a message at 17,000 a second cost 225 µs. Left to itself, the node took 276 to 308.
Its rule settled at a mean latency of 7 ms, and began to add threads at 7.5. So every collection added one, and ended the calm that would have given it up. And the threads bought almost no latency:

| Threads for shards + clients | CPU a message, µs | Send p50 / p99, ms |
|---|---|---|
| 1 + 1 | 230, 219 | 8.6 / 14 |
| 1 + 2 | 236, 248 | 8.2 / 13 |
| 2 + 2 | 268, 288 | 7.8 / 12 |

On 27 machines, 5 to 10 ms apart, the latency was always spent. So nodes took the shortest turns on the most threads, which is the dearest setting.
There, a closed loop carried 223,000 messages a second at 271 µs, and 261,000 at 212 with turns of 1.5 ms on threads 85% full.
