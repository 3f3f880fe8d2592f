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

## What stands in the way

- **The start.** The process and the votes take 7 s whatever the depth, up to here. After them the fill ran at about 660 MB/s alone, and 520 beside traffic. A disk that both reads and writes could give 1,060.
- **The live p99.** The fill yields to late loops, through the budget for catching up, and to queues on its own way, through its windows. It does not see its peers' logs wait for their disk.
  Here they shared one with the newcomer's flushes, which is the likeliest cause and was not shown. Try separate disks first, and then the log's sync time as a second signal to that budget.
- **Tiny bodies** cost the newcomer's loop 1.4 µs each, a quarter of it in RocksDB's look-ups, and 0.4 µs before the vote.

## A wrong guess

The first timings had the node "up" only after 11 to 14 s. It listens for clients once it has caught up, so the script now reads its log.
