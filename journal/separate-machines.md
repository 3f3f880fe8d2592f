# What separate machines showed

**Decision.** Faults and scale are also run on separate machines, since one machine hides power cuts and the cost of links. This entry records what those runs found in earlier builds.

## The problem

Everything had run on one machine or in the simulator. There a kill keeps the page cache, links are free, and nobody
joins at the same moment as another. The full sizes of the scenarios had never been run.

The figures are in [fault runs](fault-runs-of-earlier-builds.md) and [0.1.0 on separate machines](cluster-figures-of-0.1.0.md). This entry has what went wrong on the way.

## Bugs found

| What happened | Cause | Fix |
|---|---|---|
| `faults record` never began on a real cluster. | Its readiness probe did not trust the cluster's authority. Every earlier test was in plain text. | It does now. |
| At 1,500 sends a second it completed almost nothing, and ran out of files. | One client thread did thousands of TLS handshakes. Calls that could not get a socket were then never answered, as closing Netty's stand-in channel throws. | A thread for each core under TLS, and no close of that channel. We also went down to the default of 500 a second; 1,500 was not tried again. |
| `stale-reads` broke `KEEPS_SERVING` with 14,458 refusals, and with 33,922 on the next build. `cleanup-race` broke it with 137 in its 16th second. | The overload limiter took a step in delay for a queue, and refused calls after 2 s. The small sizes have too few calls under way to meet the limit. | See [fair sharing](fair-sharing.md). Neither scenario was changed. |
| Of 18 nodes that joined at once, one was refused: "The ID 18 has been used". | After losing the write, the retry kept the ID that it had picked. | It picks again. So the growth run has 26 nodes, not 27. |
| 5 of 102,000 seeds failed, and then 2 more. | See [what the simulator found](what-the-simulator-found.md). | The first 9,000 seeds had shown none of them. |
| On a later build 2 of 102,000 failed again (93947, 99969): a dedup key reused after 380 s swallowed the new message. | An idle group skipped its note of the time if an entry was under 30 s old, so a restart could lose 90 s of log time, not the documented minute. A story shows that loss; that it is all there is to these seeds is our reading of their traces. | The note is no longer skipped, and a stream with live keys writes its time every 10 to 20 s. A note every 30 s for all groups would have broken the limit on an idle node's writes. Not built: a voter that tells a restarted leader the later time that it knows. |

## The network is the limit, and not in the way we guessed

We expected bytes to bind. A 4 KB body crosses between nodes up to four times, and one stream carried 38 to 221 MB/s.

| Tried | Nodes | Messages/s | CPU a message | Kept |
|---|---|---|---|---|
| Plain bodies | 3 | 12,445 | 405 µs | |
| LZ4 at the gateway | 3, the same | 14,035 | 357 µs | Yes |
| Every turn of a loop stretched to 1, 2 and 4 ms, for 12 s each within one run | 9 | 27,873 over the run | 445 µs | No |
| The next run, without that | 9, the same | 30,606 | 404 µs | |

LZ4 gained 13% in one pair of runs, which is within what these machines vary. We kept it since it also spares three disks,
and costs an incompressible body one failed attempt; that cost was not measured. Its price is that `Size` in a listing and
the quota of stored bytes count compressed bytes. It came with `911d6b4`, whose parent `54a98db` holds the other side.

The tunnel took the same core with LZ4 as without, and nearly as much at 8,000 messages a second as at 14,000. So packets
bind. Longer turns did not help, probably because a client's packets cannot be merged and they are the larger part. Batches of
10 can: on the same 27 nodes they carried 150,000 a second, against 63,732 unbatched.

The second round of runs began from there: see [packets between nodes](packets-between-nodes.md). Before it, 3, 9 and 27 nodes carried 14,035, 29,335 and 63,732 a second.

## Runs that failed or misled

- The first run on 27 nodes gave 42,644 a second, and we nearly took it for the ceiling. The three generators' tunnels were at 98%.
- The first run with a replaced machine has no verdict. The new machine came four minutes after the old one went, and
  `record` gives up after 90 s. The two other nodes served meanwhile, and the new one was rebuilt.
- `stale-reads` missed 20,000 a second in its last phase, where all three nodes are late at once: 19,972, 19,798 and 19,997 on three
  builds. A fourth passed with 20,099, and nothing had been changed for it, so it may fail again. We think that the scenario's own room for 6 s of jobs binds there, since each job is four calls of over a second. That is
  not proven, and the scenario was left as it is.
- `overload` on `582558c` kept 7,207 of 10,200 jobs a second, short of 80%, and then hung on the client's bug above. A second try
  found no free ports, as did a `stale-reads` begun straight after `retry-storm`. It has not been run since.
- `retry-storm` on `582558c` passed too, but slower: new leaders showed after 22 s, and the last resend was answered after 50 s.
- The `cleanup-race` that failed had a neighbours' p99 of 6.2 ms before and 7.9 ms while sweeping, and its deepest purge took 25 ms.
- The planted acknowledge-before-fsync bug did not show as a lost message, as we had expected. All three nodes noticed the loss
  and closed, so the run failed for want of answers.
- Machines were scarce: we got 27 of 4 cores in all, and so could not try 81 nodes.

In the second round:

- With too few machines for generators, we put one on each node's machine. 27 nodes then carried 103,000 to 114,000 a second in a closed loop, but that
  takes the clients' packets off the network, so it is not in the manual. At 85,000 offered with 100,000 idle polls, the slowest machine refused 2,600 calls in
  200 s and its p99 reached 10 s. We stopped that run, unchecked, when more machines came, and chose the faster ones as nodes.
- The node that lost power was meant to return in 15 s. Its copied `node.yaml` and keys had never been synced, so the cut emptied them, and it stayed away
  for 4.5 minutes, through the zone's cut. It came back on the same machine; no machine was replaced.
- 27 nodes were filled to about 950 million messages, 21 GB each. That reached the reserve, so sends were refused as they should be, and the peak and the wide queue
  that were to run on top have no result. Two parts of that fill gave up, for [a reason that was not found](packets-between-nodes.md#bugs).
- An earlier run of the wide queue on 27 nodes never began: our script stopped the nodes first. The one on 62 nodes cost 862 µs a message and was not profiled.
- After growth, the traffic led stayed uneven for the 90 s of load that remained. A node was going silent at the time, from the bug in links, and the planner
  waits for every node to be up. Whether that is the whole cause is not known.
- The upgrade of the grown cluster was stopped after one zone, since both of its builds had that bug. The one in the manual is on 6 nodes.
- We got at most 66 machines, and only for the last 20 minutes, so 81 nodes are still not measured.

## Checking availability on busy machines

On `39c9bd2` the recordings were safe, but `--isolated` showed healthy nodes refusing calls: see [fair sharing](fair-sharing.md). We repeated
the check on `d500c28`, which has no pacing, at `--rate 400`. Its refusals after 2 s did not return in any of 18 windows: nine pauses and cuts, in two clusters.

**One of the nine still broke `KEEPS_SERVING`.** [What came of it](one-slow-part.md) is a later entry. Node 3's outgoing packets were cut 7 s after node 2 had resumed from a pause of 16 s.

- In the cluster of three, node 2 was still so far behind that it logged itself as not answering, 13 s after it resumed. Every majority needed it.
  3,519 calls hung for 2 s or more, to the end of the window. The checker counted one violation, as it reports a queue only if *all* its calls through a node hang.
- In the cluster of four, node 1 answered 9 calls with a 503 within milliseconds, 11 s into the cut. The limiter never refuses at once, so
  we suspect a memory budget, filled by held calls. The log gives only the code, and we did not trace it.
- The second recording left 20 s or more between faults, and had neither. That is a gentler test, not a fix.

Two more cuts of the first recording cannot be judged. In one our script had failed to restart node 1, so two nodes were out, and the 21 and 13 violations
shown there are not counted. For the same reason its old disk was only a copy; the second recording has a true one. The other ended in a power cut after 6 s.

Two earlier recordings on `4a1dab4`, of 257,416 to 333,488 sends a cluster, had passed with `--isolated`.

### `random` at full size

These are the runs before it was made to pass: [catching up under load](catching-up-under-load.md#a-replica-that-stayed-behind) has the causes. Each run had an 8-core machine, with no idle time and a load average of about 20 to 40.

| Harness | Seed | Result |
|---|---|---|
| As shipped, on `39c9bd2` | 9101; 9102 with five nodes | Node 1 "not ready" for 90 s; no change of the catalog for 90 s, with 20,000 of 20,000 files open |
| As shipped, on `d500c28` | 9101 | The same. The harness held 19,994 files throughout, while 87 of 87 probes from outside it got 200. Its own probe could get no socket, which it reports as "not ready". |
| Closing connections after their call when over 90% of the limit | Both | Still at the limit, so we stopped them. We had blamed idle connections, but so many calls are really under way: nothing bounds the workers that handle received messages. |
| A semaphore in `Wire.call` at 90% of the limit | 9101 | Failed later. Node 3, restarted at 68 s, never caught up on one stream: its lag rose from 31,584 to 41,472 entries in 34 s. |
| The same | 9102 with five nodes | Failed alike, with a lag of 11,805. |
| The same, run again to watch the lag | 9101 | Passed. Each node wrote about 60 MB/s. After a restart the cluster took up to 83 s to be healthy, of the 90 allowed. |

The last run does not cancel the two before it. Whether the replica was only short of CPU, or stuck, was not known then. Neither of those runs
of 9101 logged a snapshot's installation while we watched. The machines did not allow a higher limit on files.

The harness now has that bound, with two differences. Each node has its own share of the connections, so that a hung one cannot take the others' calls. And a call's recorded span
begins after its wait, since a longer span excuses more. No call is dropped, and no rate, limit or check changed.

At the limit the harness had also hung after failing, and left nodes running. Both had one cause. Before Java signals a process it reads `/proc`, and if it cannot open
the file it does nothing and says nothing. The harness then waited for the exit. It now repeats the kill, and `CommandsTest` does one with no file left.

`stale-reads` missed its last goal on both builds, with 18,397 and 18,497, so pacing was not the cause. That is 8% under the earlier builds, and [the router's resends were the cause](catching-up-under-load.md#deletes-with-every-node-300-ms-late).

`retry-storm` on `ffdd182` passed, but status showed new leaders only after 34 s, against 14 and 22 s on earlier builds. The last resend came after 36 s, against 32 and 50 s.
Its history has no acknowledged send for 20 s after the kill, and 120,000 refusals by an overloaded shard. Whether the elections were short of CPU or of something else was not traced.

`cleanup-race` on `1ed3f54` passed with a neighbours' p99 of 31.6 ms before, 56.1 under load and 18.4 while sweeping. On `38b4f4d`, with a machine to itself, those were 6.3, 28.6 and 5.0 ms.
We suspect the shared disk and cores, but did not run the old build beside it.

### The tests that changed with those builds

- `FairSharingTest` now allows a quiet tenant a p99 of 25 ms. The model gives 24, 24 and 23 ms in the three tests, so the bound is tight. The flooder must keep
  90% of capacity again, and keeps 98%.
- Two of its tests were written for pacing and now prove little. `aFloodThatMetColdNodesIsGivenMoreOnceTheyAreWarm` asks for 10% of capacity and
  gets 99%, and `aFlooderThatCutsItsConnectionsIsLetGo` has nothing left to be let go from but the limit.
- `PaceTest` expects a pause of 490 to 500 µs, not 290 to 300, since the longest turn went from 0.4 to 0.6 ms. The range is as narrow as before.

## Third round

This time 116 machines could be had. [Balancing](balancing-by-weight.md), [wide queues](wide-queues.md) and [packets](packets-between-nodes.md) have what was changed or tried.

| What happened | Cause | Fix |
|---|---|---|
| On 1,000 nodes, creating 8,000 queues ran all three catalog replicas out of heap within a minute. | We think two things. Each of 1,000 polls may be answered with a page of 256 KB, from a heap of 80 MB, and a replica that falls behind gets polls for full pages. And the [planner](balancing-by-weight.md#a-planner-that-blocked-the-catalog) held the leader's loop. No heap was dumped. | Pages shrink with the number of shards, to 8 KB here. The three were restarted with that alone, and took 16,000 queues. |
| **Open.** On 81 nodes, in a closed loop, about one shard's share of calls stalled for 18 s, and 5,219 got 503. | Not found. It began as trades were ending and leads were being passed among nodes 1 to 3, and one of those was slow to install its snapshots. Leaders were not being recorded. | None. With leaders recorded, it did not return in the growth or the two ten-minute runs, which moved over 300 replicas. [Two ways to such a stall](one-slow-part.md#leads-on-a-replica-that-is-behind) were closed later. |
| In batches, with a window of 2,000 a node, one of 81 nodes fell behind on a slowed machine and stayed so for 40 s. 43,334 attempts got 503. | Probably resends over a link that was only slow. | The router has since come to resend less. This run was not repeated with that. |
| In two runs of batches, 3 and 9 sends waited the full 10 s, those 9 on one loop, while p99.9 was under 2 s. | Our guess: a call that is put off for a congested link is overtaken by new ones. | [A line for each link](one-slow-part.md#a-call-that-is-put-off). The runs were not repeated. |

Runs that misled:

- That run with the window of 2,000 also reported 103 messages lost. We had started the next run under the same name while it was draining, and a run begins by purging its queues. It is void.
- A closed loop with 400 messages a node is not the ceiling. 48 nodes worked off a backlog at 4,100 a second each, and 39 carried 3,865 each, where the loop gave 27 nodes 3,470. A longer queue fills more of each packet.
- The ten minutes at 75,000 on 27 nodes, which the manual had before, had a send p50 of 30 ms and a p99 of about 100.
- Six starts came after their `--start-at`, and were made again. In one of them 26 of 33 generators ran, at 208,590 a second.

## The recordings of earlier builds

These had the manual's setup, at `--rate` 400 or 500, on machines that were 66 to 100% busy. "Safe" means that every other promise held.

| Nodes' build | Workload | Faults | Acknowledged sends: 3 nodes, 4 nodes | Verdict |
|---|---|---|---|---|
| `4a1dab4` | Basic\* | A power cut of one node, and 2 of all. Lost, doubled and reordered packets. A disk at 20 operations a second, an old copy of a disk, a clock 10 minutes off, a new machine, a drain. | 357,000; 377,865 | No violation |
| `099fbb9` | Mixed† | 4 power cuts of one node, and one of all. 4 one-way partitions and a split in halves. 5 pauses of 7 s, orderly stops, an old copy of a disk, a new machine, a drain. | 603,534; 601,351 | No violation |
| `39c9bd2` | Mixed | Power cuts of one node and of all, partitions, a pause, an old copy of a disk, a wiped disk, a drain. | 366,187; 410,969 | Safe, but **`KEEPS_SERVING` broken** 233 and 861 times by a pacing of tenants that has been removed |
| `d500c28` | Mixed | A power cut of one node, and 3 of all. A full, a partial and 3 one-way partitions. A pause of 16 s, a copied disk, a wiped disk, a drain. | 389,120; 463,820 | Safe, but **`KEEPS_SERVING` broken** 1 and 9 times, in a cut that began 7 s after another node's pause ended |
| `d500c28` | Mixed | 3 pauses, a full and 2 one-way partitions, each of 15 s and 20 s or more after the last fault. An old copy of a disk, a power cut of all. | 411,115; 447,669 | No violation, also with `--isolated` for all six |

\* Standard, purged, FIFO and dead-letter queues only. † Without the late repeats, the wide dead-letter queue and its purged sources.

From here on the workload is the mixed one, and each pause or cut of one node was checked with `--isolated`. None of these broke a promise.

| Nodes' build | Faults | Acknowledged sends: 3 nodes, 4 nodes |
|---|---|---|
| `7af6b48` | Four recordings, whose files are lost. | 2.14 million in all |
| `bfd8471` | A pause of 16 s and a one-way cut 7 s after it, 2 more cuts, 4 restarts in 42 s, power cuts of one node and of all, an old image of a disk, a wiped disk. | 652,540; 665,863 |
| `bfd8471` | A pause, a cut and a pause, 7 s apart. Two power cuts of all in 12 s, and two during a rebuild. | 620,493; 639,890 |
| `bfd8471`, at `--rate 500` | A node down for 45 s, a stalled disk, lost packets, a clock jump, power cuts during a drain, the pause and cut, a split in halves. | 769,321; 781,232 |
| `4fab819` | Five pauses and cuts 3 to 7 s apart, restarts, an old image of a disk, a power cut of all, a wiped disk. | 611,000; 642,733 |
| `bfd8471` | The same up to the power cut, on the same machines. | 462,602; 484,715 |

The last two rows, and the manual's, had slower machines than the three before them. What the verdicts did not show:

| Seen | What came of it |
|---|---|
| On `7af6b48` the shield slowed the steady tenant 147 times around restarts, and 210 calls were refused. | `bfd8471` ended that. It still did so after a pause, which loses no link: calls took 0.7 s for 10 s. `d8f85ef` ended that too, and the shield rose in no recording of a later build. |
| A node that was cut off for 20 s stayed ready, while each call to it waited 10 s for a 503. | `8e0ffe4` turns it unready. |
| On `7af6b48`, calls made just after a node reopened its port hung for 11 to 15 s. | We saw the same once a second power cut followed: it sends no reset, so calls under way run into the client's 15 s. A [starved node](one-slow-part.md#a-restarted-node-with-tls) does it too. Which it was then is not known. |
| On the slower machines the longest call through a reopened node took 6.9 s on `bfd8471`, 9.5 s on `4fab819` and 11.6 s on `e6dd33b`. | Open. The first two are one run each, and the last is the worst of three with other faults, so this shows no trend. Nor does it show a gain from letting TLS clients in a few at a turn. |
| On `4fab819` a node logged a refusal for overload 6 s after it resumed, 1 s before the next cut. | None. Some seconds later it would have broken `KEEPS_SERVING`. |

The recordings of `bfd8471` and `4fab819` passed although those builds let [a late visibility change undo the next](what-the-simulator-found.md). Only the simulator found that.

The manual's damaged copy was meant to be an old image. We had not synced the copy, and take the power cut that followed to have emptied its files. A true image needs the
`identity` file's inode, which a hard link keeps; a plain copy is recognised at once.

As a control, an `--isolated` that named the wrong node was reported, for both promises.

## Which build

| Runs | Commit |
|---|---|
| 3 nodes, plain | `f8b25f6` |
| 3 nodes, LZ4 | `7f1e808` with the compression commit |
| 9 nodes, stretched turns and the run after | `6982249` with the experiment |
| 9 nodes, growth, the passing `cleanup-race` | `38b4f4d` with a draft of the late witness's fix |
| 250 and 1,000 nodes | `8571ef7` |
| 27 nodes | `fd51e82` |
| Second round: throughput, the ten minutes, growth, and the upgrade's old build | `ec9c03f` with `12d8877` |
| Second round: the rebuild, and the fill of 27 nodes | `b09c069` with `12d8877` |
| Second round: 62 nodes, and the upgrade's new build | `6614c83` |
| Third round: 3 to 81 nodes, and the wide queue before its change | `d31f2aa` |
| Third round: growth, the wide queue, and 1,000 nodes | `d31f2aa` with `52a6aac` and a draft of `fe44124`. The catalog's three nodes then had the next row's build. |
| Third round: 27 nodes of 8 cores | `6d4898a` with those two and `b93783f` |
| Third round: the peak on 57 nodes | `14e40e9` with the same three |
| Third round: the peak on 48 and 39 nodes | `cf704fb` |
