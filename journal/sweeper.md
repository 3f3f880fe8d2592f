# The sweeper

**Decision.** The sweeper keeps no durable state. It releases each queue's finished prefix as one range, and retires it by raising the floor.

## The problem

At full load a node finishes 100,000 messages a second over tens of thousands of queues. Their bodies
should go soon, their records must stay five minutes for repeated deletes, and a purge may close 50
million at once. None of it may hurt a neighbour, and a crash may come between any two steps.

## What we chose

The sweeper has no durable state. What to release and retire follows from the stores, so a new leader
just looks. One agenda orders the queues that have something coming, and an idle queue is not on it.

**Releasing a prefix.** All before the oldest live message is [released as one range](a-queue-in-one-object.md#cleanup), and needs no list.

**Retiring a prefix by the floor.** The plain design retires each record at the revision seen: one
more replicated write for every message, half as many again as the claim and the delete. But finished
records never change, and the oldest usually finish first. So we raise the floor over a released,
finished prefix and retire it with one write. Only records behind a live message go one by one. We
reasoned about this and did not time the plain way.

**Age comes from the records.** We first meant to sample each queue's released position and wait five
minutes. That reads no records, but the wait would start again at each failover, and frequent
failovers would stop retirement. The sweeper reads each record about once, on the leader.

**Where a search stops.** At the first young record would do for a queue that finishes in order. But
a slow FIFO group keeps young records at low keys for ever. So a search goes at least as far as the
cursor stood five minutes ago.

**Retention is the floor too.** A call that finds the oldest message too old raises the floor before
it goes on. Merely hiding old messages would bring them back if retention were then made longer. The
call does this once and does not look again: on a backlog that expires all the time, the new head is
too old by the time that the write commits. Cut-offs are whole seconds, so that concurrent calls ask
for the same floor and do not keep beating each other's swaps.

## Bugs found by reading, before the first run

- Finished messages were forgotten only from the lowest up, on the theory that releases go in that
  order. Slow workers on old messages keep an unreleased one at the bottom, and then each round spent
  its budget on releasing the same messages again. The first test for this passed with the bug put
  back, because a gap of 10 ms between slow deletes heals it. It now deletes every 2 ms.
- The first agenda was a tree ordered by time and subject. A discarded view could sit there under the same key as
  its replacement, which would then never be visited. It now holds subjects, not views.
- A failed retirement was noted for later, but no visit was planned. Any visit that writes now plans
  another.

## Why a purge slowed its neighbours

A purge of 20 million messages nearly tripled the p99 of 2,000 other queues. We expected the pace to be too high. But a round of 4,096 takes a replica only 1.1 ms, half of it
reading pages from RocksDB. Joining a profile to the turns that took over 5 ms showed two other causes.

| Cause | Seen as | Cure |
|---|---|---|
| A follower gathers committed entries until it has a run of them, or a heartbeat comes. A release is a few bytes, so ten rounds were applied at once. | A turn of 11 to 13 ms on each follower, ten times a second | The machine calls a release *heavy*, and those are not gathered. |
| A purge deletes some 200,000 pages between checkpoints. Their table hashed every key again when it grew, and when a cut copied it. | Single turns of 79 to 98 ms | Each slot keeps its hash, for 8 to 16 more bytes a row. |

Three nodes on 10 cores of a shared machine, with data in memory and 4,000 messages a second beside the purge. One run each; the last two are of one purge.
That run later failed its message checks, since its script gave two generators the same queues and a drain the wrong seed. The full-size run below passed them.

| | Send p99 before the purge, ms | During it: p99 | p99.9 |
|---|--:|--:|--:|
| As it was, 7 million | 14.3 | 25.6 | 98 |
| Hashes kept, 9 million | 12.3 | 21.5 | 29 |
| Releases not gathered, too | 12.3 | 15.4 | 20 |

The median still rises, from 3.2 to 4.9 ms. A slower pace was not needed, and would keep a full disk full for longer.

At full size and on the disk, one run of `bin/stress --nodes 3 --rate 4000 --queues 2000 --polls 0 --set memoryMb=4096 purge` took the p99 from 14.9 to 20.5 ms in the 35 s that it watched.
Two of those seconds had a p99 of 61 and 70 ms, which was not traced.

## A large sweep

One run of `bin/stress --nodes 3 --rate 12000 sweep --messages 14000000`, with three cores a node and data in memory. That is nearly a node's share of 50 million on nine. To save time, that build kept records for 90 s and not 300.

| Calm | The sweep's first 22 s | Its other 57 s | All of it |
|--:|--:|--:|--:|
| p99 of 13.8 ms | 66 | 15.9 | 30.7 |

**That misses the goal of half as much again.** But in those first seconds leads were still moving, from the even traffic of the drain to the uneven live load, and one node led 56% of the calls.
With five minutes between the two they should have settled. That was not run.

## Not measured

The pace (4,096 messages a round, 10 ms between rounds when behind) was chosen by arithmetic: it is
above one shard's greatest rate of deletes, and keeps a round short.
