# Applying entries in runs

**Decision.** Raft applies committed entries in runs of up to 32, and the machine reads a run's rows ahead, so that their cache misses overlap.
A follower lets a run gather, until the next heartbeat at most. A FIFO queue with up to two live messages keeps no groups.
Raft, the state store and the engine still take 32 to 37 µs a message, against 36 and 39 in two profiles before. Much of the gain shows in the stream and in routing.

## The problem

A warm profile of the main job gave Raft 14.6 µs a message, the state store 10.9 and the engine 11.1. The samples lay on plain loads: the map of spaces, the space,
its array and the view each took about 0.25 µs for each write, on each replica. That held even on a leader that had used the same space a few milliseconds before.
A turn brings one group only a few writes, so nothing overlapped.

Times here are microseconds a message over three nodes, on an 8-core virtual machine that also runs the generator. Layers' figures are scaled to a generator that takes 88 µs.

## How we measured

Two runs of one build differ by more than most changes gain. So a trial build switched between variants every 0.4 s, on all nodes at once, with a marker frame on the stack for each.
One profile of 66 to 86 s then holds all variants. We summed the user time from routing down to storage, against the gateway's and the kernel's time in the same variant.
Layers that a variant does not touch still moved by up to 1 µs each, so **a difference under 3 µs in one run means nothing**. These sums are not scaled: a message took 301 to 338 µs in the closed loop, and 470 to 498 at 8,000 a second.

## What each change gained

| Change | Closed loop | At 8,000 a second | Kept |
|---|---|---|---|
| Runs, in both stores, together with the next two rows | 12.2 | 14.5 | Yes |
| Reading a group's own objects together, as a message arrives (`Core.prefetch`) | −0.7, 3.0 | 4.7, 0.2 | Yes, on weak evidence |
| Reading a run's waiting callers ahead, and a delete's record beside its view | 0.8, 3.1 | 5.3, 2.8 | Yes |
| A pass over a whole frame first, to read its groups, views and records | −2.0 | −8.3 | No |
| Gathering four times as much | 3.4 | −6.4 | No |
| The same, ended by each group's own log time and not by heartbeats | 2.2 | −1.8 | No |

These were compared between runs or between nodes:

| Change | Before | After | Kept |
|---|---|---|---|
| No groups for small FIFO queues: the engine's time, on 6,000 queues of 16 groups | 17.7 | 14.7, 13.3, 13.0 | Yes |
| A pooled array is taken without reading its length: the pool's time with the copy of an append, not scaled | 4.0, 6.1 | 2.6, 4.3 | Yes |
| Room for a whole append at once: its encoding, in incompressible batches, not scaled | 2.5, 3.6 | 2.0, 3.3 | Yes |
| Numbers coded a word at a time, and gaps in the heap of long polls' timers | | Not timed by themselves | Yes |
| Less inlining (`FreqInlineSize=60`, `InlineSmallCode=800`), one node at a time: Java's time over that of digests and LZ4 | 6.15, 6.51, 6.52 | 6.37, 6.52, 6.09 | No |
| More inlining (`InlineSmallCode=8000`, `MaxInlineLevel=25`) | The same | 6.22, 6.55, 6.23 | No |

## Why a follower may wait

To Raft it is as if the commit index had come later, and a follower could already wait a heartbeat for that. It applies at once when one of its own proposals is open,
when a barrier's answer or a heartbeat names the entry, and when it holds 128 KiB. A new leader applies the rest with its first commit.

Each barrier on a leader starts a round of heartbeats, so a shard with many empty receives gathers little. And a node's heartbeats come together, so its followers' runs do too.
Going by log time mends both, but lets a follower lag for longer. It gained no CPU in the main job, we could not measure its effect on the tail, and it failed
`smallFollowerMakesALargeLeaderRefuse`, so we left it.

## Small FIFO queues

A claim made a group, a list and a tree node on each replica, and charged them to the tenant through two atomic counters. Its delete undid all that.
But with no overflow, every live record is in the [window](a-queue-in-one-object.md), so the groups can be built from at most 64 reads. And the oldest live message is the first of its group, whichever that is.

So `GroupOrder` is built when a receive has to choose, when a third message is alive in the window, or just before an overflow is made. It is dropped when it is empty. There is still one set of rules.
We did not let followers go without groups for larger queues: they would not be charged, and a promotion could then break the budget. Two uncharged groups take about what an empty `GroupOrder` did.

## What is left

From one closed-loop profile of all three nodes, not scaled: 240 µs a message, and 81 for the generator.

| Item | µs | Why it stays |
|---|--:|---|
| Applying on the leader | 6.7 | It must answer now, so its runs are short, and the chain from the group to the caller is eight objects long. |
| Taking calls, and serving long polls | 7.8 | Each call finds its view, and a delete its record, at two or three misses each. |
| Applying on two followers | 4.4 | It was 10.4 in the first profile, of one node at 303 µs a message. |
| A group's messages and syncs, with what a sync lets the leader apply | 6.4 | Each is the group's first for a while. It grows as turns get shorter: all of Raft takes 24 µs at 8,000 a second, and 15 here, both scaled. |
| Copies of an entry, into two links and out of them | 2.9 | The destination is cold. It takes as long in batches. |
| The rest: proposing, ticks, checkpoints and cleanup | 2.3 | |

With one queue, where all of it is warm, a follower's three layers took 11 µs before these changes, though that is one replica with no calls to take. We infer that most of what remains is the price of 64 groups and 60,000 queues.
Rows that lie inside their hash tables would save one miss at each of about 13 look-ups, which we put at 2.6 µs. We did not try that. Sending to the second follower only every 10 ms would halve a group's messages, but a commit could then no longer take the faster of two disks.

After six minutes, with records being retired, cleanup took 2.7 µs of 569. Standing long polls cost the engine 12.5 µs against about 10.

Other work, against `ff4eea3`, one profiled pair each. The newer build has other layers' changes too, and the generator's own cost shows how much of the difference may be the host's.

| Work | µs a message | The generator's | Messages a second |
|---|---|---|---|
| FIFO, 6,000 queues of 16 groups | 387 to 268 | 104 to 86 | 12,200 to 16,600 |
| One queue, single calls | 268 to 207 | 95 to 86 | 17,200 to 20,800 |
| Batches of 10, incompressible | 140 to 109 | 23 to 20 | 41,900 to 53,700 |

None meets its target. On one queue these three layers take under a tenth of the time, so its rate cannot be doubled here.

## What we got wrong

- **Reading ahead is worth far less than a tight loop suggests.** There an independent miss costs a fifteenth of a dependent one. But a leader's run has only a few writes, and the way to the first of them is itself a chain.
  Reading a frame's messages ahead gained nothing, and we do not know why. These machines have no counters to tell a miss on data from one on code.
- **We first profiled one node.** Which shards it led moved Raft's figure from 14 to 20 µs between runs of nearly the same build.
