# Routing stock SDKs to their queues' leaders

**Decision.** The load balancer learns each queue's leader from a header in the answers, and sends the queue's next calls there. Tenants have no home shards,
and the cluster publishes no map.

## The problem

A stock SDK has one endpoint, so on N nodes all but one call in N is forwarded. The larger the cluster, the fewer forwarded calls share a packet: 81 nodes
reached 45% of linear when every generator called every node.

## Options

Only the last was built. The others were reasoned about.

| Option | Against it |
|---|---|
| **Homes:** all of a tenant's queues on one shard or a few, and a map from access keys to nodes | A queue is placed when it is created, before its traffic is known, and never moves. Twenty queues that would have had the disks, leases and dedup memory of 27 nodes would have those of three. Widening cannot undo that for FIFO queues, nor for twenty equal ones, none of which is noticed. |
| Homes only for tenants that have few of the cluster's queues | The number of queues says nothing of their traffic or backlog. |
| A map of queues that the cluster publishes | It names every queue to whoever reads it, and needs a key and a process beside HAProxy. A failover would reach it a poll later. |
| A queue URL that names its leader | It goes stale, and most SDKs ignore its host. |
| **A table that HAProxy fills from the answers** | It must read the body, and a queue's first call is forwarded. |

We had planned homes, since we took it that a balancer could route only by the access key. But HAProxy can find `QueueUrl` in both protocols.
Once every narrow queue's calls go to its leader, homes would save no further hop, and only their price is left. They would still serve a balancer that cannot read bodies.

## A leader that hangs

`leastconn` sends few calls to a node that hangs. A table would send it all its queues' calls for the 9 s until its check fails, though they have new leaders within a second.
So a hint counts only while its node has just answered something. With one of three nodes paused for 11 s at 5,000 messages a second, 412 attempts failed with routing and 640 without.

Retries are not routed, since quotas and the memory for long polls count on each node, and the leader's may be what is spent.

## HAProxy and the generator agree

Three nodes, HAProxy 2.6 and the generator on one machine of 8 cores, with no TLS. 600 queues, and about 338,000 calls a run at 5,000 messages a second.

| Calls go | Forwarded, in each run | HAProxy's CPU a message, in two further runs |
|---|---|---|
| By `--follow-leaders` | 1,682 and 1,942 | |
| Through the shipped configuration | 753 with an empty table, then 45 | 336 and 372 µs |
| Through it without the routing | 225,739 and 226,116 | 320 and 339 µs |

The generator starts each run with an empty table, and routes none of the calls with which it counts the queues. In the Query protocol, 1,552 of 169,000 calls were forwarded and then
under 80. At 5,000 a second that protocol's three routed runs had a p99 of 0.2 to 1.4 s, against 0.1 s in the one plain run that we read. We think that the machine was full; at 2,500 both had 4 to 10 ms.

## Nine nodes

Four cores each, TLS, 60,000 Zipf queues and six generators, in a closed loop of 4,500 messages. Two alternating pairs of 20 s, all of which passed the checks.

| Calls go | Messages/s | CPU a message | Forwarded | Send p50 | Send p99 |
|---|---|---|---|---|---|
| To the least busy node | 42,603 and 41,730 | 314 and 318 µs | About 90% | 40 to 46 ms | 98 to 107 ms |
| To the leader | 48,620 and 50,532 | 276 and 273 µs | About 5% | 24 to 30 ms | 153 to 217 ms |

The gain is 18%, where separate triples had suggested far more: the mesh of nine is still thick. The p99 is worse. We think that a closed loop's calls gather at the slowest leader.

## What failed: storms of handshakes

At a fixed 30,000 a second on those nodes, the spread run held. The routed one fell to 20,760, with five generators at two cores each. A single queue at 6,000 a second fell to almost nothing
for 20 s, twice, while balancing was moving leads and replicas. It never kept up its rate for long enough to be widened.

We think that handshakes did both. An open loop answers a delay with up to 8,192 connections, which lengthen the delay, and a moved lead makes all of them useless at once.
The generator now opens only a few at a time to follow a leader. That was tried on one machine alone, where the old way did not collapse either: the worst send after a pause of 1 s took 2.4 s, against 3.0.

**HAProxy with TLS to the nodes collapsed too, with and without the routing, and that is not mended.** On the one machine, with one queue and an open loop of 4,000 a second, it fell to under 40 a second
and did not recover within a minute. HAProxy 2.6 with OpenSSL 3.0, limited to 9,000 connections, took 6.6 of the 8 cores, and its health checks timed out. The same load held with no proxy, and 5,000 a second
held through it with no TLS. `http-reuse always`, two threads and larger pools of idle connections did not help. We suspect its handshakes, and took no profile.

The simulator has no load balancer and no TLS, so it could show none of this.
