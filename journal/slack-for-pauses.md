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

## Method

Three nodes with TLS had 21 cores of a quiet virtual machine, and the generator 11. A scratch build read switches from a file, and each setting had two visits of about 3 s in one warm cluster.
Options of the JVM ran as the three nodes of one cluster, with `--zipf 0.7` to even them out. That cannot resolve less than about 4%. The rule that lost is in `e8aafea5`.

## Each change

| Change | Gain by itself | Price |
|---|---|---|
| Threads stay 92% full, and a burst must last 200 ms | The first table: 7 to 19% at 17,000 a second. The burst was only reasoned: a thread at 80% needs 100 ms to get past a pause of 20. | 1 to 2 ms of p99 |
| Slack from two cores on | At 50,000 a second, turns of 0.6 ms for 1 took a usual tenth's send p50 / p99 from 9.5 / 17 ms to 6.5 / 13 | 250 µs for 238 |
| Two of six loops for shards, not three | At that rate the busiest thread was 71% busy, not 89% | 238 µs for 226. Work that is mostly the shards', such as batches on many queues, may have a lower ceiling; that was not timed. |
| The compiler's own limits on inlining | A node's loops took 70.9 µs, not 76.6 | Twice the compiling, so only with over four cores |
| Trap limits of 1, not 0 | 67.2 µs, not 71.9. No limits at all gained 7% in one run, and nothing in another. | The same condition |

After a kill at 25,000 a second, the slowest send took 986 and 891 ms with both of the last, and 1,295 and 1,190 with neither. So with seven cores a node they cost a failover nothing that we could see. Four cores were not tried.

## What gained nothing

| Tried | Result |
|---|---|
| Huge pages for `malloc` | Within 2% in four runs |
| CUBIC for BBR, on links and clients | 1% less, which is noise |
| `-XX:+UseSystemMemoryBarrier`, with critical calls into OpenSSL | 3% less in one run, and nothing in the next |
| Netty's pooled allocator; the parallel collector | Nothing |
| Pinning loops to cores | Nothing, at any of the three loads |
| Turns of another length for clients than for shards | 212 µs for 220 with half, and 234 for 225 with twice |
| Eight loops on seven cores | 264 µs for 249 at saturation, at the same rate |
| For one busy queue: slices of 0.1 ms, or output before the clients are read | The same rate |

## Saturation

We had suspected the threads' fullness, and admission. Without the ration a message took 252 µs for 259, and in a later build 215 for 230, where the generator gained as much.
Two threads of each kind with long turns took only 208 µs, but carried 43,000 a second for 68,000. With all six running, long turns saved 2% and cost a sixth of the rate.
So the compiler is the only cause that we could show. The generator's nine threads are over 90% busy there, so the rate is partly its limit.

A client thread's 130 to 150 µs hardly fall with load. About a quarter is the kernel's write, which on loopback includes the receiver's half of TCP and waking it.

## One busy queue

We meant to remove the links on every thread, which had gained nothing. With only two threads for shards they are needed: batches ran at 47,000 a second without them, and 72,000 with.
The shard's thread is then 84% busy. About a third of that is copying bodies, and 9% the dedup table's cache misses. A sync takes 0.9 of a send's 10 ms.

**Single calls on one queue are still slower than in 0.2.0.** Trials gave 32,000 to 41,000 a second against its 40,000, which we took for noise. The [alternated runs](../docs/performance/one-machine.md) then showed 18% less.
The cause was not traced. The suspect is that its calls and appends wait behind clients on the threads that carry links, where 0.2.0 spreads its clients over more.

## HAProxy

At 5,000 messages a second, with TLS on both sides, one run of 4 s each: 418 µs a message on four threads, 336 on two, and 298 on two with no routing to leaders.
One thread could not carry it, and two had a p99 of 575 ms. So few threads save a fifth, and leave no headroom. The shipped file is unchanged. HTTP/2 to the nodes was not tried.
