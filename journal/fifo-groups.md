# FIFO groups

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
