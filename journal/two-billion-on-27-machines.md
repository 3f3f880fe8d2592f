# Two billion messages on 27 machines

**Finding.** 27 nodes held 2,000,000,010 messages, and lost none through a crash, a wiped disk and the peak on top. **But they did not hold the peak while that disk was rebuilt.** Sends waited for up to 134 s.

## The question

Does the brief's backlog fit, and can a node be replaced under the peak on top of it? One machine has room for a fiftieth of it, and never has shards of 18 million messages beside 107 others.
The machines are those of [the runs at the peak](where-the-time-goes.md), with 24 GB of disk each and `memoryMb: 24576`. The build is `8f2a7eba`. To fit, bodies had 16 bytes and were not encrypted.

```sh
tideq bench --mode fill --queues 60000 --zipf 0.5 --size 16 --body random --batch 10 --unencrypted \
  --messages 2000000000 --follow-leaders --http2 1 --threads 3 --window 8192 --part I/39
```

## The fill

It ran at 3 to 4 million a second, for 32 µs of CPU a message, with the fullest loop 85% busy. That was an overload, and showed two things.

| Seen | Figures |
|---|---|
| **Sends outran the copy to cold files.** | A node took 350,000 bodies a second, and copied about 100,000. After six minutes it had 12.5 GB of log, of which 7.7 were overdue, for 0.7 of cold files. The disks would have filled at about 1.6 billion. |
| **Overload deposed leaders, and starved single shards.** | 1,700 elections and 443,000 refusals in six minutes. The median send took 47 ms, and the slowest 54 s. Followers fell 400,000 entries behind. |

We stopped the generators twice, for 144 and 130 s. The copy then ran at 490,000 bodies a second, on one loop. The fill ended after 15 minutes, with every queue's count equal to its acknowledged sends.

Once all was copied, one node used 13.1 GB, of which 8.5 were cold files. That is about 59 bytes a replica, where the last release took 245 for 64-byte bodies. A node with 222 million listened again 20 s after its start, with 311 MB of heap in use.

## The peak on top, and a wiped disk

150,000 messages of 4 KB a second ran for ten minutes, over HTTP/2. Two minutes in, node 8 was killed and started with an empty disk.

**We did not ask `can-stop` first, and should have.** Node 24 had crashed three minutes before, from a race between two loops over the keys' last uses. And node 12 was still 19 million entries behind, from the fill.
So this was a test of three faults, and one shard had no majority for two minutes.

| Seconds after the wipe | Messages a second | Slowest send |
|---|--:|--:|
| −70 to −20 | 137,000 to 171,000 | 38 s. Shards refused sends as short of disk, with 4 to 7 GB free. |
| 0 to 120 | 137,000, falling to 81,000 | 122 s |
| 120 to 210 | Up to 267,000, as the backlog cleared | 134 s |
| 210 to 390 | 150,000, with a p99 of 120 to 190 ms | 1.4 s |
| 390 to 510, as the crashed node's replicas were replaced | 150,000 | 18 s |

4.7 million attempts got 503, three quarters of them for want of disk. All 95 million messages of the load passed their checks, and each of the 60,000 deep queues had the same count afterwards, through the API.
The history checker gave no verdict, since it waits for a healthy cluster.
Afterwards seven generators drained their parts, at about 150,000 a second each, while the fills went on. Those 359 million bodies were all right. An eighth had not finished when we gave the machines back.

| What went wrong | Evidence |
|---|---|
| The wiped node voted again after 50 to 230 s, and in one shard not in eight minutes. | That shard's other follower was node 12. |
| **Its fill stood still under load.** | 220 million bodies were missing for four minutes. Idle, it fetched 2.4 GB in three. |
| **A node that fell behind never caught up.** | Node 12 pulled one shard's snapshot three times. Its cold copy was 13 GB overdue, and had stopped for want of room, with 3.5 GB free. `status` went on promising 19 minutes. |
| **Loops stood still for 1 to 5 s** on nodes beside a replica that was pulling a snapshot. | 1,040 elections. One group went from term 19 to 64 in 50 s. |

None of these showed on one machine, at a tenth of the depth a node and with nothing else going on.

## Again, with the fixes

Build `02262d3f`, on other machines of the same kind. It [copies to cold files sooner](the-brief-on-27-machines.md#4-kb-bodies-beside-the-peak), and a snapshot's pull outlasts its leader. The fill had half the window, and this time we asked `can-stop`.

| | Before | Now |
|---|---|---|
| The fill | 3 to 4 million a second, with two pauses by hand | 2.05 million a second for 17 minutes, with none |
| Its refusals, and its slowest send | 443,000 in the first six minutes, and 54 s | 12,000 in all, and 12 s |
| Lines that accuse a leader | 1,700 elections in six minutes | 1,406 in 17 |
| Disk a node, two minutes after the fill | | 11 to 13 GB |
| Counted through the API, before and after the wipe | Equal | Equal: 2,000,000,010, in each of 60,000 queues |
| The rate, in the 280 s after the wipe | 81,000 to 267,000 | **152,000** |
| Attempts that got 503 | 4.7 million | 8,500 |
| The slowest send, but for the busiest queue | 134 s | 18 s |
| The wiped node votes again | After 50 to 230 s, and in one shard not in eight minutes | After 68 to 188 s, and in one shard not in five minutes |

All 54 million messages of the load passed their checks. **The peak's rate held, and its latency did not.** The median generator's p99 was 247 ms, but the p99 of all sends outside the busiest queue was 0.2 to 6.6 s in each 20 s after the wipe.

**The busiest queue fell a minute behind before the node was wiped.** It had been widened to four parts, and got 3,400 to 5,700 of its 13,000 a second for the first 80 s of the load. It then kept level, 800,000 behind, and had caught up after six minutes. Some other generators were up to 17 s behind in that first minute.
We did not find which shard held it back. The load began under a minute after the fill had ended, when nodes were still copying to cold files.

We stopped before the rebuild had ended. After five minutes the node had 2.7 GB of bodies left to fetch, and `status` promised four more. Its first estimates, of two and a half hours, came while it was still pulling indexes.
