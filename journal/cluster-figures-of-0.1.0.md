# 0.1.0 on separate machines

**A record of 0.1.0's data path,** which has since been [rebuilt](rebuilding-the-data-path.md). [Performance on separate machines](../docs/performance/separate-machines.md) has today's figures.
Depth, growth, upgrades, 81 nodes and 1,000 nodes were last measured here.

Each figure is one run, with TLS on both ports. Every run in the tables passed the [generator's checks](../docs/internals/benchmarking.md#what-is-checked), unless it says otherwise.
[Another entry](separate-machines.md) names the builds, and the runs that failed.

| Goal | Verdict |
|---|---|
| 150,000 unbatched messages a second on 27 nodes | **Missed:** see [Throughput](#throughput). 48 nodes held it for 10 minutes, through faults. |
| A send p99 of 20 ms at that rate | **Missed,** about tenfold |
| A stall of 1.5 s at most, when a node or a zone is lost | Met for the node. For the zone, met on 15 of 17 generators; **missed** when it came back. |
| 2 billion messages, with restarts in 10 s and 30 s | Met on 62 nodes. The disks of 27 were full at about 950 million. |
| 85% of linear from 9 to 81 nodes | **Missed** |
| One wide queue at 150,000 a second on 27 nodes | In batches, on an earlier build. **Missed** unbatched. |
| 1,000 nodes form in 2 minutes, and outlive a machine and a zone | Met |
| Growth from 9 to 27 nodes evens out within 15% | Met, once more queues were widened |

## The machines

Virtual machines with 4 AMD EPYC cores, 16 GB and 24 GB of free disk. Their packets go through a tunnel that runs on those same cores, so expect more of a real network.

| Limit | Measured |
|---|---|
| Speed | It differs twofold between machines, and from minute to minute. The slower machines were the generators. |
| Round trip | 1 to 3 ms idle, and 2 to 8 ms under load |
| One TCP stream (`limits.py`) | 38 to 221 MB/s |
| A saturated node's machine | 1.4 cores for Tideq and 1.4 for the network. Seen from outside, it is then 88 to 100% busy. |
| The tunnel | Has one thread, so more cores help little. It costs less when a machine talks to few others. |
| One generator machine | About 13,000 unbatched messages a second, if it calls few nodes |

## Throughput

4 KB JSON bodies over 60,000 Zipf queues of 3,000 tenants, the busiest [widened](../docs/apps/wide-queues.md) (`--width` 2 for every 9 nodes). These are closed loops of 20 to 30 s after at least 100 s of warm-up.
The smaller clusters ran on an even sample of the 81 machines.

| Messages a second | Window a node | 3 nodes | 9 | 27 | 81 | 81 against 9 |
|---|--:|--:|--:|--:|--:|--:|
| Each generator calls three or so nodes | 400 | 12,784 | 35,653 | 93,785 | 223,520 | 70% |
| Tideq's CPU a message in that row | | 374 µs | 376 µs | 401 µs | 487 µs | |
| Each calls every node | 500 | 14,003 | 35,652 | 86,841 | 143,752 | 45% |
| Each follows `Tideq-Leader` | 500 | 14,812 | 40,036 | 90,558 | 226,440 | 63% |
| Each calls every node, in batches of 10 | 1,000 | 31,234 | 81,158 | 211,123 | 537,524 | 74% |

The nodes' machines bound the first row. The more nodes, the fewer calls share a packet between any two of them. On 81 nodes the busiest tenant's generator was at its limit too, and gave that tenant 6% of the traffic and not 8.6%.
In the other rows it had less. The window bounds the last row.

The first row had no failed attempt. On 81 nodes the next three had 5,219, 689 and 9 answered with 503. The 5,219 came from a stall of about 18 s whose [cause is not known](separate-machines.md#third-round).

| On 27 nodes | Messages/s | CPU a message |
|---|--:|--:|
| Machines of 8 cores, bound by the tunnel's thread. Three of 22 generators had not finished their checks. | About 126,000 | 560 µs |
| Incompressible bodies, on an earlier build | 99,202 | 351 µs |
| Batches of 10 with a larger window, on an earlier build | 368,755 | 109 µs |
| One queue of width 54, unbatched | 78,523 | 453 µs |
| One queue of width 54, in batches of 10, 150,000 offered; an earlier build, and the worst part's p99 was 3.6 s | 151,641 | 221 µs |

## The peak

150,000 unbatched messages a second of that workload, in an open loop from 25 generators. Each called three to five nodes of one zone, and none called the node that was to fail.
The ten-minute runs had about 300,000 client connections open, of which 100,000 held idle long polls. The [history checker](../docs/guarantees.md#checking-your-own-cluster) recorded about 600 further sends a second beside them.

| | 57 nodes | 48 nodes | 39 nodes |
|---|---|---|---|
| Held for | 10 minutes | 10 minutes | 40 s, with no faults or idle polls |
| Messages a second | 149,981 | 149,981 | 150,743 |
| Send p50; a typical second's p99 | 58 ms; 150 ms | 70 ms; 180 ms | p99 650 ms |
| CPU a message | 516 µs | 463 µs | 401 µs |
| A node loses power: the worst second's send p99 | 0.9 s | 1.1 s | |
| Its machine is destroyed. From `join --replaces` on a new one until it is rebuilt | 9 s | 11 s | |
| Zone c is cut off for 15 s: the same p99 in the other zones | 1.0 to 1.6 s | 0.8 to 1.4 s, and 2.0 s on one generator | |
| The zone comes back: the same | 2.4 s | 2.2 s | |
| The longest stall in the other zones, by generator | 2.3 to 5.0 s | 1.9 to 3.0 s | |
| Zone c's own clients | Waited up to 19 s, and had caught up 18 s after the cut | 20 s, and 22 s after | |
| Attempts answered 503: in zone c, elsewhere | 48,829; 223 | 48,508; 6 | |
| Checks | 96.8 million messages accounted for; no violation | The same | 9.4 million accounted for |

The latencies leave out the busiest tenant's generator. At 13,000 a second its own tunnel was full, and it ran up to 5.8 s behind, faults or none.

48 is the fewest nodes that were shown to hold the peak through faults. They worked off zone c's backlog at 198,000 a second. 39 had little to spare, and fewer were not tried.

## Depth

2 billion bodies of **64 bytes**, spread evenly over 59,520 queues on **62 nodes** with default memory. That is 97 million replicas a node, where
27 nodes would hold 222 million. A generator ran on each node's machine.

| | |
|---|---|
| Filling, in batches of 10 | 9 minutes, at 23 µs a message |
| Disk | 212 bytes a replica, of which 28 are pages |
| Resident memory, with the fill's dedup window | 3.4 GB a node, and 3.7 GB at most. It is set by `memoryMb`. |
| 150,000 unbatched 4 KB messages a second on top, evenly over 6,200 queues, for 14 s | Carried. Send p99 was 208 ms on the median generator and 2.4 s on the worst; 68 attempts got 503. |
| One node, from SIGKILL to ready | 6.4 s |
| Every node at once | 7.1 s for the median node, and 13.0 s for the last. The counts then added up to exactly what had been acknowledged. |
| A count and a purge of a queue of 33,600, straight after that restart | 7 ms (1.4 s at most) and 50 ms (107 ms at most) |

**A rebuild.** One of three nodes, with 19.4 GB of incompressible 4 KB bodies, was wiped under 3,000 messages a second. It was ready in 156 s, with
no failed attempt and a send p99 of 63 ms. The pace of snapshots bound it, at four of 32 MiB/s. By extrapolation, 0.9 TB takes 2 hours.

## Growing and upgrading

18 nodes joined 9 that had 108 shards, one to a machine, under 15,000 Zipf messages a second at `--width 6` and with no backlog. The history checker found no violation.

| After the new nodes started | Traffic led, against the mean | Traffic held |
|---|---|---|
| 26 s: each has 12 replicas | 84 to 173% | 53 to 154% |
| 1 minute, and the next two | 90 to 120% | 87 to 108% |
| 30 s after six more queues were widened to 2, and the next 90 s | 91 to 107% | 91 to 109% |

These are the catalog's [weights](../docs/internals/placement.md#balancing), as `nodes list` shows them. `status` named no queue, since none had 1,000 sends a second in a part. No attempt failed. Send p99 was 73 ms, and the longest stall 6.0 s.

| Change | Result |
|---|---|
| `upgrade.sh` takes 6 nodes to a newer build, under 3,000 a second | A node was away for 5 to 10 s, and the longest stall was 1.5 s. With no load balancer, 1,212 connections were refused and 2 broke. No call needed more than an SDK's three attempts. |

## 1,000 nodes

40 nodes with `memoryMb: 256` on each of 25 machines, in three zones, with 4,000 shards.

| | |
|---|---|
| From unpacking the directories until all are ready | 70 s, with ten JVMs starting on each core |
| An idle node (each machine's median) | 1.9 to 3.5% of a core, 143 MB resident, 9 to 14 sockets. With 16,000 queues, 166 MB. |
| An idle catalog replica | Up to 216 MB and 1,014 sockets |
| 1,000 messages a second of 1 KB, evenly over 16,000 queues, through 6 nodes | Every shard had a queue. Send p50 31 ms, p99 1.3 s, over the two faults below. No failed attempt. While the links were being opened, sends took up to 13 s. |
| One machine (40 nodes) cut off for 12 s | The worst second's send p99 was 0.5 s. |
| One zone (320 nodes) cut off for 20 s | 1.6 s at the cut and 3.2 s when it ended |

Send calls to a few nodes of so large a cluster. A node opens a link to each leader that it forwards to, and with calls spread
over all of 250 nodes, 500 messages a second took 37 cores while links were still being opened.

## Sizing

Take the largest. The first row is measured, and the others are extrapolated.

| For | Allow | Tidewell |
|---|---|---|
| Unbatched messages, on machines like these | 3,100 a second a node | 48 nodes |
| Batches of 10 | 10,000 a second a node | 15 nodes |
| Cores, on any network | 0.5 for each 1,000 unbatched messages a second, and what the network takes | 75 cores, and more |
| Disk | 3 × (stored body + 150 bytes) a message, and 2 GiB a node | 26 TB if bodies do not compress |

Use machines of one speed, since balancing evens out traffic and does not know a node's speed. Where the network is the limit, more small machines beat fewer large ones, and
each load balancer or client machine should keep to a few nodes.

## Repeating the runs

```sh
benchmarks/hosts/hosts-file.sh 1 10240 HOST... > hosts.yaml   # nodes a host, MB a node
bin/tideq init --dir cluster --hosts hosts.yaml               # copy each cluster/nodeN to its host, and sync
bin/tideq node --dir nodeN                                    # on that host

# On generator I of 25, with a copy of cluster.json, and three nodes of one zone:
bin/tideq --cluster cluster.json bench --queues 60000 --width 11 --part I/25 --via 1,4,7 --json \
  --threads 2 --rate 150000 --warmup 60s --duration 10m --start-at INSTANT > partI.json
benchmarks/hosts/sum-parts.sh part*.json
```

For a closed loop, leave `--rate` out and share the window among the parts as their traffic is: part 1 has at least 8.6%, and part 2 at least 4.3%. For idle connections, run `--mode idle --name idle --polls 100000` beside it.
For depth, run `--mode fill --messages 2000000000 --size 64 --body random --batch 10 --zipf 0`. New JVMs on 4 cores need a minute of warm-up.
`benchmarks/hosts/limits.py` measures a core and a link, and `benchmarks/hosts/footprint.sh` the nodes on a host.
