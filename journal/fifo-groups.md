# FIFO groups

**Decision.** A receive finds a free group by searching the stream's tags lazily, and remembers at most 32 messages of each group that it passes. It is filled from one group before the next.

## The problem

A receive must find a group that is not blocked. One group may be blocked for hours with millions of
messages behind it, and a queue may have millions of groups. Memory must not follow the backlog.

## Options

Only the last was built.

- **A list of every waiting message by group.** Simple, and at least two bytes a message even as
  bitmaps, plus an object for each group.
- **A subject for each group.** The stream would do the indexing, but dedup, purges and counts span the
  queue, and subjects would come and go by the million.
- **A window over the oldest messages.** Bounded, but one blocked group fills it and stops the queue.
- **Search the tags lazily, and forget.** The group's hash is in the stream's tag, so a search reads no
  bodies. It goes only as far as receives need. A group that it passes remembers 32 messages, and after
  that only where to search again. That second search also refills every other group that it can.

Groups in memory are those with a record, and those that were blocked when the search passed. Since
known groups are served before the search goes on, the peak number in flight bounds them.

A search takes at most 8,192 steps a turn, and a short poll stays up to a second longer for it. Passing
a blocked group of 200,000 messages took 25 turns and 45 ms (one run, simulated disks, busy machine),
and left 210 KB on the heap, the stream's page cache included. A follower searches up to each message
that finishes, so it has little left to do when promoted. After a restart the blocked backlog is
searched again.

The worst case is many groups, all blocked with deep backlogs, that are freed at different positions:
each then searches the same range for itself. We have not measured it.

## Order when a claim fails

The claims of one reply are separate swaps. If the head's is lost to a write whose outcome was unknown,
its successor's can still succeed. An all-or-nothing write in the state store would prevent that. We
chose one rule in the engine, because replays and unreadable bodies need it anyway: a message goes into
a reply only if every earlier live message of its group is ahead of it there. A message that is held
back stays hidden until its timeout, as after a lost reply.

## Forty bits of hash

Two groups with the same hash share one order. Each keeps its own order, but one may wait for the other.
With 2 million groups live in one queue we expect about two such pairs.

## One group to a receive

A receive is filled from one group before it takes the next. It searches on for that group until 128 others wait.

The first search stopped at any ten messages that could be delivered. With groups sent in turn that was one from each of ten groups, all closed until one worker had
finished them, and nine of ten workers got nothing. AWS was recorded to answer `a1 a2 a3 b1` to the sends `a1 b1 a2 a3`. No seed saw it, since the simulator checks order and
progress, and both held. Our own FIFO tests sent each group in one piece.

| Option | Why not |
|---|---|
| One group to a reply | A queue with a group for each order would never fill a batch. |
| Search ahead, and remember nothing of other groups | Where groups have one message, each receive would search its whole range again. |
| Search 8,192 tags ahead, and remember all | 1.5 MB for each such queue with a backlog. |
| **Remember, until 128 groups wait** | Chosen, at 25 KB. Groups are mixed only when a group has no more, or 128 are left for the next workers. |

200 workers took ten at a time from 20,000 messages in random groups, and finished in random order (simulated shard, one run each):

| Groups | Workers with work at first, before | After | Tags searched a message, before | After | Peak KiB charged, before | After |
|---|---|---|---|---|---|---|
| 10 | 3 | 10 | 20 | 22 | 25 | 27 |
| 100 | 13 | 100 | 35 | 42 | 150 | 157 |
| 200 | 23 | 144 | 32 | 35 | 275 | 275 |
| 1,000 | 103 | 200 | 3 | 3 | 536 | 538 |
| One a message | 200 | 200 | 3 | 3 | 512 | 535 |

Tags are counted on all three replicas. A group that has used up its 32 remembered messages is searched again within the same receive, or every fourth batch would mix two groups.
