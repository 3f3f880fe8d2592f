# What the simulator found

**Decision.** One simulator runs whole clusters from below HTTP, and the harness's checker judges it. A failing seed is a bug, and is kept as a test. [Why clean seeds missed others](why-clean-seeds-missed-them.md) has the later lesson.

## The problem

Raft, storage, the stream and the engine each had a simulation of their own, and all passed. None
crossed the seams: a router that retries, an engine that reads Raft's clock, a repair that depends on
how storage notices damage. The whole-cluster simulator was written without having written any of
those, from their interfaces.

## Choices

These were reasoned about, not measured against alternatives.

- **Clients call `Backend`, below HTTP.** Netty cannot run on simulated time. The clients' `Wire`
  copies the two gateway rules that safety rests on: follow a stale route, and drop a request that
  has waited through a 10 s pause.
- **The judge is the harness's checker,** which knows only the contract. It excuses whatever an
  unanswered call could explain, so the clients retry every purge and delete until it is answered.
- **Redrives and retention keep their own accounts.** A history cannot follow a message that changes
  its ID or leaves without a call.
- **Each seed has 2 to 14 draws from the kinds of fault.** The first bug below needed an isolation
  and then a full restart within a second, which an even mix of all kinds seldom gives.
- **Faults end by themselves.** If they only piled up, most of a run would have no majority.

## Bugs in the product

| Seeds | What clients saw | Cause | Fix |
|---|---|---|---|
| 5 of the first 1,000 | A 2 s lease ended after 1.69 s. A 1 s delay ended after 0.93 s. | A cut-off leader's clock runs on, while its successor starts from the last heartbeat. The old leader saved its reading, later led again, and went on from the higher of that and the newest entry. Time leapt past the successor's leases. | A reading carries its term, and counts only beside an entry of that term. |
| 2 of the first 1,000 | A FIFO delete was refused as lapsed, and the message never came back. | The first attempt, made in time, sat uncommitted on a stalled disk. The router's retry was refused after a barrier, which does not wait for pending entries. Then the first committed. The fault harness met this on real processes in the same minutes. | A refusal that rests on the time is settled by a swap. |
| 1 of the next 7,000 | Six messages could be counted but never received. | Three nodes in turn lost a cold segment or its end, and then one lost its pages. None of the first three raised a sign: repair waited for the scrub, which reads at most 1 MiB in 10 s. | A missing or short segment is found at start, any other at its first failed read, and it is evacuated at once. |
| 1 of the next 7,000 | Sends were refused 2.5 s after the disks had room again. | By our reading of the trace, a straggling message overwrote a newer report on a full disk. | Reports from earlier rounds are ignored. |
| 3 of 102,000 | After a failover, counts were one too high. | A replica whose stream was behind saw a message's lease lapse, and only then its send, so it filed it as delayed. The delete did not look there. | It does now. |
| 1 of 102,000 | A change to 2 s was acknowledged, and the message went to another worker 1.5 s after it began. | The router had repeated the worker's previous change, to 1 s, over a slow link. The first attempt answered, and the repeat landed after the next change. Unlike every other call, a change is not safe to apply twice. | The router takes only the latest attempt's answer. The shard joins a repeat to an attempt under way, and drops one that was overtaken. |
| 1 of 102,000 | The catalog never elected a leader again. | A move removed a voter that was only cut off, before it promoted the successor. One of the two that were left was then restored from a backup. | The promotion comes first. |

The third is past the fault model, since all three copies were hit within five seconds. It still
counts: with a large backlog the three faults could have been days apart, with every node reporting
itself healthy. The simulator now waits for known damage to be repaired before it strikes again.
A flipped bit still lies hidden until a read or the scrub meets it.

For the last, we first thought of letting two voters elect the one that is sound, since it holds every
commit. It may not: the other could have added a third voter and committed with it alone.

Raft's own simulation checked that log time never falls and is never ahead of real time. The first
bug broke neither: after an outage log time is far behind, and has room to leap. Only a check in the
client's terms saw it.

Each bug but the full-disk one has a story test in its own module.

## Mistakes in the simulator

- It tidied up a queue that one of its own clients was still using (10 of the first 100 seeds).
- It demanded that no call be refused in a healthy cluster (7 of 8,000 seeds). With a 32 KiB log
  buffer, one 20 KB message is back pressure. The first correction, a cap on unanswered bytes, rested
  on a wrong guess that the router's budget was refusing. Clients now wait out `OVERLOADED` up to
  five times, as an SDK would, but [only with cause](tests-changed-after-failing.md).

## A witness that learned too late

Seeds 75756 and 79306 left every group closed, with two of three replicas suspect. In the first, node 3
was rolled back block for block, and no peer objected until it restarted ten seconds later, while node 2
was being repaired. Logging each greeting and stamp showed why:

| Simulated second | Event |
|---|---|
| 14.603 | Node 3 restarts. Its log ends at 1,476,395,520. |
| 14.604 | Node 1 greets it, and has seen only 1,342,206,976. |
| 14.702 | The dead run's last batches reach node 1 over a link that had lagged, stamped up to 1,476,410,368. |
| 25.350 | The next greeting reports that. |

It was worse than a closed group. In a story test, the late batch acknowledges an entry, the leader
commits it and dies, and the other two go on without it. Before the fix that lost the commit in 10 of
10 seeds.

There were two candidate fixes, and we took both.

- **Drop a run's messages once another run has been met.** This alone saves that commit. It does not
  help if the dead run was the leader and had committed on its own disk: only its late stamps show that.
- **Keep the stamps, and greet again before saying anything more.** This alone would let the late
  acknowledgement commit, and the witness might die before it had told.

The run to believe is the one met last, not the one with the higher ID, since a clock can be set back.
If that picks a dead run, the living one only has to dial again. A real link is closed by its sender, on
request, so that a dead run's last stamps are all read. Seed 75756 now runs as before up to 14.702, and
node 3 becomes suspect in that millisecond.

What remains is the stated edge: a witness that dies or is cut off before it can tell.

Seeds 1 to 102,000 passed on the commit with this fix, "Distrust a dead run's last messages, and greet
its successor again". The checks were then [made stricter](tests-changed-after-failing.md), and seeds 1
to 36,000 passed on a later commit.

## A dedup key that outlived its window

Seeds 93947 and 99969 failed in a later sweep of 102,000. A key from the first storm was reused at 381 and
388 s, and the send was answered with the old message's ID, so the new message was never stored. Our
reading, not yet proven: each restart of a whole idle group loses up to a minute of log time, and the
window is counted in log time. [The fix](separate-machines.md) made a stream with live keys write its time.

## A copy of a release that came after the next change

Seeds 121146 and 123065 broke `NO_EARLY_REDELIVERY`. A worker changed a message's timeout to 0 and then to some seconds, and both were acknowledged.
The network then delivered a copy of the first request, which released the message again. Two failures in 4,000 seeds, after over 100,000 without one, made us
blame that day's changes to routing. That was wrong: 123065 fails on `602f2fb` too.

A shard noted only the changes that a router had *repeated*, and this was a first attempt. TCP makes no copies, but `Peers` allows them. Thinking it through gave a second
way, which TCP does allow: an attempt is slow on its way to the leader, the lead moves, the repeat is answered there, and the lead comes back before the first arrives.

| Option | Verdict |
|---|---|
| Note every change for a minute | About 700 MB at 100,000 changes a second, by arithmetic. It does not cover the second way. |
| Order a receipt's changes by their deadlines | Gateways see the shard's time at different moments. In 123065 the later change had the earlier deadline. |
| Keep the last change's ID in the lease | Changes the stored format, and does not know the last but one. |
| **The highest ID for each router, and the leader's term in each request** | Chosen. A doubtful attempt is not dropped but sent back, so a wrong guess costs a round trip. |

`LateChangeTest` has both ways. The term made it peer protocol 3. As no build had been released, the code for protocol 1's one-way links went.

## Two seeds that accused the wrong party

Of the next 100,000 seeds, two failed. Neither changed the product.

| Seed | What happened | Change |
|---|---|---|
| 161517, `FIFO_ORDER` | Two clients' sends began and ended in the same microsecond on the same node. The checker knows a batch by its times, and demanded an order of them. | Each simulated batch begins a few nanoseconds earlier than the last. The seed runs as before, and passes. |
| 2002740, damage never repaired | A body was written while node 3 was cut off. A bit of it was flipped on node 1, which nobody noticed. Node 2 was wiped before node 3 had caught up. That is two losses at once, which the faults mean to avoid. | Once a file has been damaged, a further loss waits until the replicas are level. The body is then repaired from node 2. Seeds 1 to 2,000 make 4,385 losses, where they made 4,362. |

The second is a real way to lose a message, with two failed disks, and the manual now states it. A faster scrub would only narrow it.

## A new leader that took its followers for full

Seed 1953 was one of four failures in 107,200 on `6dd1801`: a send was refused as `DISK_FULL` while two of three disks had room. The full node freed some of its log,
reported 1,658 bytes of room, was handed the lead as the preferred node, and was full again. Its first heartbeat counted the followers, which had not answered yet,
as having none. They believed it until the next heartbeat, 100 ms later.

| Option | Verdict |
|---|---|
| Hand the lead only to a node with a margin of room | A disk can fill during the hand-over, and a full node can win an election. |
| Assume that a follower has room until it answers | Each election would let sends into a cluster whose disks are all full. |
| **Assume the room that the last leader reported, or the leader's own if that is more** | Chosen. It lasts until the follower answers, or for an election timeout. |

The seed has the same two changes of leader with the fix, and no refusal. The story in `ReplicationTest` failed in 10 of 10 seeds before it.
It was rare because a disk must hover at the edge of its reserve, and a send must fall in those 100 ms.

## An expiry that a restore undid

The other three said that an expired message came back. The check was wrong: its two looks at a message run on timers, which outlived the workload and
fell on either side of a restore. Logging each rise of the queue's floor showed that the message was still live in the backup.

| Seed | Message | Floor in the backup | Backup taken | Seen gone | Backup put back |
|---|---|---|---|---|---|
| 13521 | 68 | 65 | 28.51 s | 29.71 s | 29.78 s |
| 42708 | 170 | 163 | 402.82 s | 404.02 s | 404.06 s |
| 99411 | 43 | 42 | 27.87 s | 29.26 s | 29.27 s |

A restore undoes what happened since the copy, and log time with it. In each seed the message then expired again. The check now excuses only an expiry that was seen
between a backup and its restore. One seen before the backup, or since the last restore, must hold as before. Stopping the client before the restores would have lost both cases.

## Two failures of the checks, on `26f6c2a6`

Both were traced on that commit. On later code the same numbers tell other stories.

**Seed 7882: calls failed when a killed node came back.** The storm had suspended all three founders at overlapping times, so no clock had counted 3.4 s of them.
The returning node had the right time. Its peers [cannot tell that from a sleep of their own](bugs/sleeper-met-a-restarted-node.md), and failed their calls, as the manual says.
The check was wrong to call such a cluster sound. `StallBound` now first demands that the nodes agree on their count, and restarts each that was suspended and is still over 0.9 s behind. The bounds are the same. Stepping the wall clocks would not do: a recent step makes a gap too.

**Seed 3001750: a valid receipt seemed to be refused.** A release was made, its answer was lost, and the router's repeat was told that it had been overtaken.
The history left the release out, so the lapsed FIFO receipt looked valid. That is [seed 948's cause](tests-changed-after-failing.md), and the seed passes with that fix alone.
