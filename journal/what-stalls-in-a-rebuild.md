# What stalls in a deep rebuild

**Decision.** Four chunks of a snapshot are under way at a time, and a round of the sweep searches at most 64 queues. The 503s came from `CatchUpThrottle`, and not from the snapshot or the fill.

## The problem

[On 2 billion messages](two-billion-on-27-machines.md#again-with-the-fixes), a wiped node voted again after 68 to 188 s, sends took up to 18 s, and 8,500 got 503.

We wiped one of three nodes that held two shards of 18 million messages, beside 3,000 live ones a second, on six cores. A sampler took the stack of any turn that lasted 150 ms. All messages passed their checks.

| Build | Links | Host | Pages, s | Votes, s | Slowest send | 503s |
|---|---|---|--:|--:|--:|--:|
| `f244538be` | Loopback | Idle | 29 | 52 | 0.2 s | 0 |
| `f244538be` | 9 ms | Starved | Over 113 | | † | 0 by then |
| With four chunks | 9 ms | Starved | About 62 | 131 | † | **2,925** |
| The same | 9 ms | Starved | About 72 | Over 111 | † | 0 by then |

† The host took about a third of the cores, and the load was too much before the wipe. So these runs show what a rebuild does on late loops, and nothing of a healthy tail.

**Depth alone stalls nothing.** On the idle machine no donor's turn reached 150 ms, and the last body came after 164 s.

## The 503s

All came in one spell, a minute after the votes, as a follower caught up the 106,000 entries that had come during its snapshot. `CatchUpThrottle` held the shard's sends to four fifths of what that follower took, and went on for a minute.

But the follower was not the limit. On a late loop a leader feeds it only by `CatchUpFloor`, which is one and a half entries for each new one. So holding sends back slowed the catch-up too.
The throttle now logs when it holds anything back, and acts only in a group that is at its own limit. That it caused the 18 s on 27 machines is inferred.

## The pull

A chunk of 256 KB took a round trip, then the puller's rest of 8 ms, then the donor's budget, which on a late loop is one step in 32 ms. That is 5 MB a second, as those machines showed.

| Option | Verdict |
|---|---|
| Chunks of 1 MB | Not built. Each would hold the receiver's loop four times as long, and the three waits would still add up. |
| The puller asks for several | It cannot know where the next chunks begin. |
| **The donor sends up to four ahead** | Chosen. A pull acknowledges the chunk that it names, so no message changes. A step of the budget was already charged as 1 MB. |

The pace of 32 MB a second stays, so on loopback nothing is gained. Version 9 gets one chunk at a time, since its pulls would pass for losses.

## Loops that stood still

On 27 machines, beside a backlog of 4 KB bodies, 156 turns took over 150 ms in ten minutes. 108 of them had no stack in common, and half of those were on one starved machine.
**39 were the sweep of records,** for up to 0.9 s, and once for 2.6 s while the disk stalled. They came in a wave each minute, from the load's fifth on.

A round searched 512 queues. Each has a page that left memory minutes before, which the leader reads to search it, and every replica to apply the write. Both are on the loop, and the second is not background work.
A search is now charged as 64 records, so a round has an eighth as many. `SweeperTest` counts them. The reads are still on the loop, so a stalled disk still stalls it.

## The line of background work

We expected steps to wait for each other there, and found no sign of it. But we did not time that wait, and a stack does not show it.

## On 27 machines again

Build `49b41006d` had all three changes. A node with 232 million messages was wiped under 150,000 a second. One run, on other machines:

| | Before | Now |
|---|---|---|
| The node votes again | After 68 to 188 s, and in one shard not in five minutes | After 20 to 106 s, in all |
| The slowest send | 18 s, and 80 s in the busiest queue | **5 s**; 2.8 s in the minute before the wipe |
| Attempts that got 503 | 8,500 | **1,537** |
| The longest turn | | 0.75 s |

So the target of 2 s is missed. The throttle held nothing back. 221 of the 503s came with the kill. The rest came from a leader that had lost 4.3 of its eight cores to its host, while calls waited for three of its shards that had no replica on the wiped node.
The fill made about 700,000 bodies a second, and had 150 million left when the load ended. It was not watched to its end under load.

The sweep still had 8 turns of over 150 ms in those four minutes. And the wiped node was once [relieved](disks-that-fill-together.md) of a replica, by the misjudged size that has since been mended.

## What stands in the way

- **A puller's loop stands still for up to 0.75 s** as the array of its unsaved pages doubles: 18 times in that run. A node that is being rebuilt leads nothing, but one that takes a replica in a trade does. Smaller arrays or earlier checkpoints were not tried.
- **A shard that is being rebuilt needs both other replicas for each commit.** Until the vote, one starved machine among them sets its latency.
- **The walk after the pages** took 22 s for two shards on one loop. In a starved run's profile, most of it indexed their dedup keys, which were all 36 million here. It [still begins again in each term](catching-up-under-changing-leaders.md).
- **A fill on late loops** made about 60,000 bodies a second, against 330,000 on the idle machine. The budget cannot tell lateness that it causes from a host's.
