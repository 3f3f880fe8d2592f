# Filling a replica quickly

**Decision.** A fill asks both peers through windows, gives way to the node's other snapshots, and is written by three threads that sync each file by its own size. It is 1.6 times as fast, and **on a shared disk it slowed live sends more than before.**

## Where the time went

A node of three was wiped, on four shared cores. These are profiles of its threads, by CPU and by the clock.

| Backlog | Finding | Change |
|---|---|---|
| 3.75 GB of 4 KB | Each shard had one batch under way, from one peer, and waited for a sync of the log after it. | `RepairPass` keeps a `FetchWindow` to each peer. It starts with one batch, and stays there on a full disk. |
| The same | Then the cold writer spent 79% of its time in `fdatasync`, and the loop was idle for 55%. After each 4 MB it synced the files of all 32 shards in turn. | A file is synced after 4 MB of its own, and three threads share the groups. |
| 15 million of 16 bytes | Early shards' fills took a quarter of the loop from later shards' votes. Leaving bodies went one by one. | A fill asks four times a second while snapshots' pages come. Gaps are opened by the page. |
| 20 million of 16 bytes | 24 of 32 shards were under 16 MB, and so were fetched whole before their votes. | A body counts as at least 512 bytes, and a plainly large snapshot asks for pledges at once. |

## What each gained

One run each, without live traffic, on a machine whose other cores were busy. Times count from the start of the process, and those marked † came from metrics that can be 5 s old.

| Build | Backlog | Votes, s | All bodies, s |
|---|---|--:|--:|
| Before | 3.75 GB | 15† | 47† |
| With windows, pages and giving way | | 11†; 12† | 27†; 33† |
| And the new writers | | 11†; 9† | 26†; 19† |
| All those | 20 million tiny, beside other work | 51† | 61† |
| And pledges sooner | 20 million tiny | 19† | 50† |

At these sizes the compilers took half of the new node's CPU. So the comparison that counts is on an idle machine of 32 cores, with 9.2 GB a node. All three nodes shared its disk, which writes 2.4 GB/s and reads 1.9.

| One run each | Votes, s | All bodies, s | MB/s | Live send p50 and p99, ms: calm; during |
|---|--:|--:|--:|---|
| Before, beside 15,000 messages a second | 10.7 | 41.7 | 221 | 6.7, 16; 8.7, 30 |
| Now, beside the same | 8.4 | 26.1 | 352 | 6.4, 13; 11.3, **111** |
| Now, alone | 7.1 | 20.9 | 440 | |

The builds differ in more than the fill: among other things in admission, and in how leads return.

## At 2 billion it failed

On 27 machines that held 2 billion tiny messages, 18.5 million a shard, a node was wiped under the peak. Its votes came after 45 to 260 s, one never, and its fill all but stood still.

| Finding | Cause | Change |
|---|---|---|
| Donors' loops stood still for 1 to 7 s, from the first pull on. They were deposed, and each successor began the snapshot anew: over 1,000 accusations, and sends of 134 s. | The pages were scanned on the loop. The first scan must pass every expired dedup row that RocksDB has not compacted, which can be 500 MB a shard. That is inferred, and was not profiled. | Snapshots and comparisons read their frozen pages on a reader's thread. |
| The fill needed 2 h 39 min by its own estimate. | **Giving way, from this very change.** One snapshot never ended, so twelve fills stayed at four requests a second. | A fill gives way for 30 s at most. |
| `tideq_bodies_missing` never fell. | It fell only with the checkpoint at a pass's end. | A pass has one taken each minute. |
| Found by reading | Requests shrank from 1 MB to 192 KB, and the budget counts steps. So a late loop left a fill a fifth of its former least rate. | Five requests share a step. |

With 14 million in one shard on this machine, the old build's leader was found silent in the second of the first pull. The new one's was not, in four rebuilds. One of those ended after 153 s beside 1,000 messages a second, but the machine had six times as much work as cores. None of this has run on the 27 again.

[A pull now outlasts its leader.](catching-up-under-changing-leaders.md) Left: a node that falls behind in a saturating fill can outlast its leaders' logs. An index of 160 MB took 30 s, a sixth of its pace, since one chunk is under way at a time.
RocksDB [now compacts long runs of deletions](expired-keys-kept-their-room.md), which shortens that scan.

## What stands in the way

- **The start.** The process and the votes take 7 s whatever the depth, up to here. After them the fill ran at about 660 MB/s alone, and 520 beside traffic. A disk that both reads and writes could give 1,060.
- **The live p99.** The fill yields to late loops, through the budget for catching up, and to queues on its own way, through its windows. It does not see its peers' logs wait for their disk.
  Here they shared one with the newcomer's flushes, which is the likeliest cause and was not shown. Try separate disks first, and then the log's sync time as a second signal to that budget.
- **Tiny bodies** cost the newcomer's loop 1.4 µs each, a quarter of it in RocksDB's look-ups, and 0.4 µs before the vote.

## Why the live p99 rose

It is the shared disk, in part, and the rest is the new node's start. Three nodes of six idle cores each held 5 GB, beside 15,000 messages a second. Send p99 was taken every 2 s, in one run for each row.

| The newcomer's disk | Takes leads amid its fill | Calm, ms | Until its votes | In its fill | Over all | MB/s |
|---|---|--:|--:|--:|--:|--:|
| Its peers' | May | 74 | 19 to 49 | 27 to 119 | 53 | 278 |
| Its peers' | No | 12 | 22 to 43 | 19 to 32 | 33 | 260 |
| Its own, in memory | May | 21 | 14 to 49 | 10 to 20 | 35 | 338 |
| Its own, in memory | No | 24 | 20 to 90 | 10 to 24 | 45 | 337 |

On a shared disk the donors' logs synced 335 to 410 times a second, where they had 435. With a disk of its own they kept their pace, and the fill cost the p99 nothing. So the budget got no second signal.
The rates count from the start of the process, half of whose time went before the votes.

The guess had been leads. A node that is being rebuilt takes none, but since votes come first that rule ended where the fill began. It now lasts while the fill gains ground.
**That gained nothing here:** the newcomer took no lead in either build. The rule is kept for fills of many minutes, for [the reason that it was made for](a-zones-return.md#rebuilding-a-node).

Beside a drain of 20,000 a second the p99 went from 12 to 557 ms, and the median from 6 to 22. But that is more than the live rate, on nodes that took only 45,000 sends a second.
On five shared cores, a drain of 1,400 a second beside 2,100 gave 12 to 43 ms once its first 9 s were over. As much more live traffic in its place gave 15 to 49, and the calm was 11 to 63.
One loop waited for the disk for 0.15 s in 40. So the rise seems to be that of any added load, and of new code in the first seconds: up to 1.3 s on the idle machine. That was not proved there.

## A wrong guess

The first timings had the node "up" only after 11 to 14 s. It listens for clients once it has caught up, so the script now reads its log.
