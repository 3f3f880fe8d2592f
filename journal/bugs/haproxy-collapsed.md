# The shipped HAProxy file never recovered from a burst of connections

**Fixed,** and so is a second case that the fix caused.

**Found by** the project's own load test, which got only a warning in the manual. An independent tester of clients then reproduced it in 5 of 5 runs, and traced it.
At 500 messages a second, clients stood still for 8 s and caught up on 5,500 new connections. HAProxy, on three cores, then answered nothing.

**Cause.** Nothing bounded the handshakes under way, and each new client cost a second one with a node. Once 2 s of them were queued, all timed out and were retried.
Health checks waited in the same queue, so sound nodes were marked down and their calls cut, which brought more handshakes.

**Fix.** `maxsslrate` lets clients in at a rate that the balancer can serve, and `http-reuse always` spares the second handshake. Idle clients stay for 2 minutes, not 10 s.

**What failed,** in that tester's runs without the limit: a connect timeout of 20 s, reuse alone, and larger pools of idle connections.

**A wrong guess.** We first left HAProxy's pools of idle connections as they were. The new test then failed in its second run, with 522 connections for 900 clients:
past a quarter of its open files, HAProxy keeps none. The file now raises that to 90%.

**What the fix caused.** An independent tester of it started 4,500 boto3 workers with the manual's connect timeout of 2 s. Each gave up in the kernel's line before its turn, and still spent it, so under half got in.
`backlog 256` now keeps that line under a second. In our first rerun, on a machine with three times as much work as cores, a new producer got through but the workers still did not.
In a second, with the load at 15 to 43 on 32 cores, all 4,500 were connected within 30 s and a new producer's send took 0.2 s. The rate has to be one that the balancer's cores can serve.

**Test.** `HaproxyTest.aBurstOfClientsIsLetInAtASteadyRateAndSharesConnectionsToNodes` checks both mechanisms. It failed before on the second. `noMoreClientsWaitInTheKernelThanAreLetInWithinASecond` fails without the backlog. The collapse itself depends on the machine's speed, and is not in CI.

**Cost.** After such a burst the last client waits for its turn: the send p99 was about 40 s. The rate must be raised by hand for a larger balancer.
