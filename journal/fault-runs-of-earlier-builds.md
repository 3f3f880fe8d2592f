# Fault runs of earlier builds

**A record.** These runs are of the builds from 0.1.0 to 0.2.0.

Each row is one run on AMD EPYC virtual machines. A run holds for its commit only.

In [simulation](../docs/internals/simulation.md), seeds 1 to 100,100 pass on `0ce8757`. All 64 planted bugs are caught on `6dd1801`. There 4 of 107,200 seeds failed:
[one for a send that was wrongly refused](what-the-simulator-found.md#a-new-leader-that-took-its-followers-for-full), and three through a fault of the simulator.

## At full size

Every scenario but `cleanup-race` passed on `0ce8757`, with its goals met, each on an 8-core machine. `random` ran with `--seed 9101`, and with `--seed 9102 --nodes 5`.
`cleanup-race` was not run on that build.

The figures below are of 0.1.0's data path. `random` and `cleanup-race` had 8 cores for their nodes, proxies and clients together, beside other work. The others had all 32.

| Scenario | Commit | Reached | Verdict |
|---|---|---|---|
| `random --seed 9101` | `dac365c` | 710,933 acknowledged sends on saturated cores. | Passed. |
| `random --seed 9102 --nodes 5` | `dac365c` | 756,255 acknowledged sends, likewise. | Passed. |
| `stale-reads` | `dac365c` | 22,000 deletes a second with each node 300 ms late in turn, and 20,559 with all three late at once. 3.6 million messages. Round trips bind the last figure, and it has 3% to spare. | Passed. |
| `retry-storm` | `dac365c` | 100,000 connections made 100,000 messages from 320,000 attempts. **Status showed new leaders only after 8.5 s**, and the last resend was answered after 8.9 s. The shard's two groups went through three terms for that, and then had no further election. | Passed. |
| `overload` | `dac365c` | 15,638 jobs a second of a capacity of 14,880. No call failed, and no election. | Passed. |
| `cleanup-race` | `1ed3f54` | 54 million deletes and 8,689 purges. Purges of 10, 1,000 and a million messages took 17, 15 and 16 ms. The neighbours' send p99 was 31.6 ms before, 18.4 ms while the last records were swept, and 56.1 ms under the load of finishing 50 million, when sweeping also runs. Other work shared the disk, and so high a baseline makes the goal easier. The history, of 5.7 GB, was kept in memory. | Passed. |

A process has at most 90% of its limit on open files in calls, in equal shares for the nodes. Further calls wait their turn.

## On separate machines

Three nodes of `0ce8757`, with TLS and `bufferedWrites: true`, had an 8-core machine each. In 360 s they met two power cuts of all, one of a single node and one of a starting node, a pause of 16 s,
a full and a one-way cut, and a wiped disk. In a further 65 s a wiped node was killed twice while it installed snapshots. `bin/faults` recorded 327,508 acknowledged sends
with no violation, and `tideq bench` beside it passed 1,245,936 messages, with a longest stall of 17.7 s. In the first run a checker that shares no code with the harness found none either.
It saw five messages stored twice under a [doubtful ID](../docs/internals/retries.md#sends).

Two clusters of `e6dd33b` with TLS shared four 4-core machines, and so their faults. One had three nodes with `bufferedWrites: true`, and the other
four with `O_DIRECT`. Each was recorded from a machine of its own, for 420 s at `--rate 400`. A power cut ends the process without closing its
connections, and drops every write that was not synced. It keeps `O_DIRECT` writes, so only the first cluster tests the log's fsync.

| Faults | Checked with `--isolated` | Acknowledged sends: 3 nodes, 4 nodes | Verdict |
|---|---|---|---|
| A power cut of all. A damaged copy of a disk, a wiped disk, and four restarts in 32 s. | A pause of 16 s and, 7 s after it, a one-way cut of another node. A full cut, a one-way cut, and a node without power. | 636,377; 666,069 | No violation |
| Two power cuts of all, 15 s apart, the first with slow disks. A wiped disk that loses power 6 s later. A drain. Lost, doubled and reordered packets. A split in halves. | That pause and cut twice, with 7 s between any two. A node without power, and a full cut. | 589,907; 611,206 | No violation |
| A power cut of all. An old image of a disk, a disk at 10 operations a second, a clock 10 minutes off, and one link cut. | That pause and cut. A full cut 12 s after another node's kill. A node that loses power behind a cut. | 612,207; 642,041 | No violation |

A script on each recording's machine checked what the history leaves out:

| What | Result |
|---|---|
| boto3 1.43 with its default retries, sending through each node | Of 46,423 acknowledged sends none was lost or doubled, and 73 had been retried. It gave up on 50 others. |
| `/health/ready` of a node that is cut off, fully or in one direction | 503 within 5 s of the cut, and 200 within about 1 s of its end. |
| 421 revoked keys, each tried on every node at once | No call begun 0.3 s after the revocation was accepted, but for **one after 3.6 s, by a node that was still starting**. |

The limits of these runs:

- **On saturated machines a node that has just returned is slow.** Calls through it took up to 12 s, and it needed up to 35 s to be quick again.
  When another node was cut off meanwhile, calls through the healthy ones took up to 9 s. Earlier builds failed calls then, and slower machines still may.
- One node logged a refusal for overload, after a power cut of all.
- A call that gets no connection is not in a history, so `KEEPS_SERVING` does not judge it. In each recording 29,000 to 57,000 calls also waited for the
  recorder's limit on open files.
- No machine was replaced, and no disk was filled.

The setup can fail. With the log's part of `planted-bugs/ack-before-fsync.patch` on `bfd8471`, one power cut of all fails the run: each node finds that its log ends
before the point that it had reported as synced, and no send is acknowledged again. [The journal](separate-machines.md) has the recordings of earlier builds.

[Cluster performance](cluster-figures-of-0.1.0.md) has faults and growth at 27 and 1,000 nodes.

## A queue that was not found

`random --seed 1`, at the test suite's size, broke `CHANGES_HOLD` once on the product of `757266d1`. The same test had passed in the suite's three runs before.
Node 1 restarted on damaged pages at 34.4 s. A queue was deleted at about 40.9 s, to be created again. What node 1 sent was cut from 43.2 to 46.25 s.
Four calls that began through it from 45.4 s on were told at 46.4 s that the queue did not exist, and no recorded re-creation overlaps them.
The check reported nothing else. [The likely cause](bugs/absent-after-recreation.md) is fixed.

## 0.2.0, and the build before it

On 0.2.0, an independent tester's checker judged 151,483 attempts under 13 episodes of faults on real processes. It found no loss and no job with two workers.
It showed two known issues: 222 sends with no ID were stored twice, and one repeated release was refused.

The runs below are of the product as of `757266d1`, on AMD EPYC virtual machines. **0.2.0 has not had them all again,** and testers found [many bugs](bugs.md) that they had missed. The journal has [the runs of earlier builds](fault-runs-of-earlier-builds.md).

| Check | Result |
|---|---|
| [Simulation](../docs/internals/simulation.md) | Seeds 1 to 100,100 pass, and 7,000 of the ranges with wide queues, balancing, hoarding, floods and cells. |
| Planted bugs | All 83 of that build are caught. One survived until [a test was added](planted-bugs.md#a-test-that-no-longer-reached-its-case). |
| Scenarios | All 29 pass at full size, each on an 8-core machine.  |

### Upgraded, on four machines

Four nodes with TLS and `bufferedWrites: true` began on 0.1.0 with a backlog, receipts and dedup IDs, and were upgraded. In 440 s they met five power cuts, two of them of all nodes,
two pauses, four partitions, two floods, 900 flipped bits followed by a drain, and a wiped disk.

A checker that shares no code with Tideq found no violation, in 405,248 cases of `NOTHING_LOST` among others. Nor did `bin/faults record`, in 148,812 sends.
15 sends were stored twice under a [doubtful ID](../docs/internals/retries.md#sends). That run had no `O_DIRECT`, full or slow disk, clock jump, suspension, restore or load balancer.
