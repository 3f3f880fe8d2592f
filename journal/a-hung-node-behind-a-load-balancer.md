# A hung node behind a load balancer

**Decision.** We ship `deploy/haproxy.cfg`, which cuts a node's calls once it has failed three checks. The server is unchanged.

## The problem
The manual asked only for a health check. That keeps new calls from a node that hangs, but leaves those that it has already. boto3 waits 60 s for an
answer, and a lease lasts 30 s, so a job whose delete was on that node ran again. No promise was broken: the late delete was refused. But the work was done twice.

The simulator could not see it. It has no load balancer, and a job that runs again after its lease is correct by every rule that it checks.

## Options
| Option | Verdict |
|---|---|
| Tell users to shorten the SDK's timeout | Kept as the fallback. It must be set in every client, and polls need another value than other calls. |
| Have the load balancer repeat calls elsewhere | Its copy has the SDK's attempt number, so a node cannot tell that an earlier attempt may have worked. |
| Lengthen leases when a node fails | The shard does not know through which node a delete will come. |
| **Cut the calls when the node is marked down** | Chosen. The SDK retries at once, under its invocation ID. |

The checks allow 2 s and must fail three times, so a hang costs up to 9 s. Quicker ones were not tried: a node under a flood can miss a check,
and cutting all its calls would pass the flood to the next.

## Measured
HAProxy 2.6, three nodes over TLS on a shared machine, 40 boto3 workers with every default. The shard's leader is stopped for 64 s. One run each:

`bin/mvn -Dquick -pl modules/acceptance -am test -Dtest=HaproxyTest -DhangSeconds=64`

| Configuration | Jobs | Ran twice | Errors that a worker saw |
|---|---|---|---|
| As shipped | 13,641 | 0 | 0 |
| Without `on-marked-down shutdown-sessions` and `option abortonclose` | 14,291 | 1 | 1, its stale receipt |

That trial depends on the machine's speed, so CI runs another. There every timeout is an hour, and each worker must finish a job while the node still hangs.
It fails without those two options. Nothing tests `abortonclose` by itself, or `slowstart`.
