# The brief's numbers, on 27 machines

## The questions for separate machines

[The first runs](where-the-time-goes.md) left these untried. Each needs the peak as its background, which takes about 370 cores.

1. Does the shipped balancer carry all of the peak, if it has cores of its own?
2. Do 100,000 clients that resend after a failover each get one message, and what do their neighbours feel? The same for a sweep of 50 million records.
3. Can 4 KB bodies be gathered beside the peak until the disks are 70% full, and be drained beside it at 100,000 a second?

And these failed, or were flawed, and have been worked on since. They wait for the final build.

4. Ten minutes at 150,000 with backups on, and the ceiling.
5. A true power cut, a starved machine, a zone's loss and return, and a rolling restart as the manual has it.
6. Does the peak hold on [2 billion](two-billion-on-27-machines.md) while a node is replaced?
7. Is `status` right on [1,000 nodes](a-thousand-nodes.md), and does an idle one use under 5% of a core?

The cluster is again 27 nodes of eight cores, 39 generators and one machine for the checker. For the first three questions the generators have six cores and not four, since each also runs a balancer or a second load.

## The first three

Build `6efabdde`, one run each, with the two busiest queues widened by hand. The peak ran over HTTP/2 unless we say otherwise.

### The balancer

Each generator was 30 apps of 50 standing connections, and called an HAProxy on its own machine, with the shipped file and three threads.

| Offered | Served | Send p50, p99 | What was full |
|---|--:|---|---|
| 150,000, for 30 s after the ramp | 143,000 to 152,000 | 49 ms, 7 to 11 s | The nodes' tunnels: 77% on the median machine, and 96% on the last |
| 100,000, for 20 s once the backlog had gone | 100,000 | 27 ms, 119 to 164 ms | Nothing |

So the balancers carry the peak's rate, but with nothing to spare: a backlog of 200,000 that had formed in the ramp stayed. All 10 million messages passed their checks.
HAProxy took 1.6 cores for 3,850 messages a second, which is 420 µs a message, and 63 cores in all. The nodes' loops took 45.
The shipped file sends receives over HTTP/1.1, so that a slow reader cannot stop a shared connection. That brings back part of the packets which HTTP/2 saves.

### The sweep and the storm

50 million messages of 64 bytes were sent in 22 s and deleted in 33, at 1.5 million a second. Their records came due five minutes later, under the peak.
For the storm, `bin/faults storm` connected 100,000 clients from one machine, over all 27 nodes. Each sent to one queue, and its leader was killed a second later.

| The peak's sends | p50 | p99 | Slowest | Rate |
|---|--:|--:|--:|--:|
| The 30 s before the sweep, by tens | 24 to 25 ms | 106 to 123 | 0.4 s | 150,000 |
| The 40 s in which the records came due | 25 to 31 | 119 to 238 | 0.9 s | 150,000 |
| The 20 s before the storm | 22 | 74 | 0.5 s | 150,000 |
| Its 30 s | 26 | 139 to 426 | 11 s | 149,000 |

**The sweep about doubles the p99 in its worst ten seconds, and the storm takes it to nearly six times.** The storm's figure includes the calls that were under way to the killed node.
Each of the 100,000 clients made one message, and was told one ID. The last was answered 28 s after the first tenth. The slow sends are presumably those of the storm's own shard, which has a hundredth of the peak: the p90 rose only from 41 to 55 ms.

### 4 KB bodies beside the peak

**This failed, and lost nothing.** We meant to gather 33 million incompressible bodies in 3,900 queues, at 100,000 a second in batches of ten. That is 68% of the 24 GB disks, if they fill evenly and hold nothing else.

| Seconds into the gather | The peak | |
|---|---|---|
| 0 to 140 | 150,000, with a p99 of 102 to 180 ms | 250,000 sends a second in all |
| 140 to 260 | 150,000, with a p99 of 0.2 to 1 s and sends of up to 6 s | At 200 s the disks were 42 to 79% full, and seven replicas had no room. |
| 260 to 400 | **11,000 to 40,000** | Five disks were full, while others were at 42%. 11 million attempts got 503. A generator's connections all came to wait for the few shards that refused. |

The busiest nodes had hardly copied to cold files, since that copy gave way to calls until room was short, and then had no room to copy into. They had 6 to 8.5 GB of live bodies still in the log, among as many dead ones. The other nodes were 0.6 to 1 GB behind.
The cluster mended itself once the drain had begun and the load had stopped.

All 101 million messages of the peak passed their checks. Sixteen generators finished their gather, and drained every message of it. The other 23 gave up after a call had been refused for 200 s. Their drains found 95,490 fewer than were planned, each fewer than that generator had left unacknowledged. So those parts were not checked exactly.

The drain ran at 100,000 a second, with a delete p99 of at most 345 ms. For its last 100 s the peak ran beside it: the median generator's p99 was 113 ms, but one shard, with a replica on a machine that had lost 2.7 cores to its host, backed up for 14 s.

**A wrong guess** was that the mean disk is what counts. On disks this small, the minute or two of live traffic that a busy node's log holds is a third of the disk.

## The frozen build

Build `f03e75ae`, on the machines of [the second run on 2 billion](two-billion-on-27-machines.md#again-with-the-fixes). One load ran for 26 minutes over HTTP/2, from a new cluster with nothing set by hand. All its 219 million messages passed the generators' checks.
The hosts took more of these machines than of the earlier ones: 0.15 cores of the median one, 1.5 of the 90th percentile and 2.4 of the worst. A bare round trip between two nodes had a p50 of 8.7 ms and a p99 of 48.

**The history checker did not run.** It waits until no replica is 500 entries behind, and one follower of a busy shard, on a starved machine, never was for long.

### Ten minutes, with backups

They began 45 s after the load had reached 150,000.

| Sends | Rate | p50 | p99 | Slowest |
|---|--:|--:|--:|--:|
| All | 150,000, and 97% in the worst 5 s | 27 ms | **10 s** | 21 s |
| The busiest queue | 13,200 | 47 ms | 16 s | 21 s |
| The next | 6,500 | 41 ms | 2.4 s | 7 s |
| The other 59,998 | 130,500 | 26 ms | 119 ms | 2.6 s |

The busiest queue was widened to five parts 39 s into the ramp, yet stayed a little short of its rate for two more minutes. It recovered as the planner took leads off two starved nodes, and its p99 was then 90 to 180 ms in all minutes but one.
The next was never widened, though `status` advised it throughout. It backed up in the last three minutes, around the time that three nodes' shares were cut.
So a queue that takes most of a shard has no reserve for a starved machine among its three. Widening sooner and further is the next thing to try.

A cut was stored every 10 s. The store took 14 GB in eleven minutes, while clients sent about 390, which is under 4%.

### Faults

Backups were off by then. In calm the p99 of each 5 s was 60 to 90 ms, and the slowest send took 0.2 to 0.4 s.

| Fault | Rate in the worst 5 s | Slowest send | [The first run](where-the-time-goes.md#faults-at-150000) |
|---|--:|--:|---|
| 32 busy loops starve a machine for 30 s | 99% | 4.7 s | 2.5 s |
| A machine is cut off, loses power and its unsynced writes, and starts 11 s later | 99% | 0.6 s, and 0.4 s after its start | 0.6 and 1.9 s, with a kill for the power cut |
| A zone is cut off for 40 s, from the clients too | 96% | 1.4 s | 93%, 1.3 s |
| It returns | 99% | **0.9 s** | 6.6 s |
| All nodes restart, in eight minutes | 98% | **4.7 s,** and 1,162 attempts got 503 | 91%, 18 s, 28,000 |

Calls that were under way to a silent node waited for the generator's timeout of 15 s, and a few for two. We did not mark those nodes as faulty, so the table leaves out the 10 and 20 s in which such calls ended.
Three nodes of one zone restarted at a time, once the last three were ready and `can-stop` allowed it. A stop took 7 s, and a start 19 to 49. [Taking leads back in steps](taking-leads-back.md) is the change that bears on a zone's return. The restart also had a gentler script than before, so its gain is not that change's alone.

### The ceiling

With 78,000 messages under way it was **256,000** a second over 30 s, at 274 µs, and 51,000 attempts got 503. The earlier machines gave 294,000. The tunnel was 75 to 86% busy and the fullest loop 70 to 82%, while a tenth of the machines had lost 1.9 cores or more. We did not run the bare program on them, so we cannot say how much of the fall is the machines'.

### 4 KB bodies, again

The copy to cold files now begins sooner on a small disk. We gathered 30 million, a tenth fewer than before, and then drained them. The peak ran throughout.

| | The backlog's rate | The peak's rate | Its p50, p99 and slowest send | Its attempts that got 503 |
|---|--:|--:|---|--:|
| The gather, 300 s | 99,700 | 150,000 | 47 ms, 3.1 s, 16 s | 101,000 |
| The drain, 300 s | 99,850 | 150,000 | 35 ms, 188 ms, 3.9 s | 500 |

**Every one of the 30,000,010 was drained and checked,** as were the peak's 102 million. Near the gather's end the disks were 63% full on average, and from 35% to full: one node had no room, and its shards went on without it. No node was more than 2.9 GB behind with its copy when we looked.
The tail in the gather is worse than in the first 140 s of the first run, on better machines. It began within 20 s, when the disks were nearly empty, and we did not trace it.
