# A budget for views

**Decision.** All that the engine keeps for a queue, beyond its fixed cost, is charged to its tenant from one budget for the node: [a share of
its heap](dividing-the-heap.md). The largest holders are refused first. A tenant past its share can still empty each queue, one message at a time.

## The problem

The only limit was 2 million messages in flight for each queue, whatever the node's size and however many queues there were.
[We knew](queue-view.md) that they took 150 MB, and wrote that a small node needs a lower quota. No such quota could be set.
With nodes of 256 MB and one tenant within its quotas, we found three ways to run out of heap:

| The tenant | A node died at | Now refused at |
|---|--:|--:|
| Receives from one queue and does not delete | 787,400 messages | 100,580 |
| The same, with a FIFO group for each message | 393,190 | 25,250 (over 200 queues) |
| Sends to 1,000 queues with delays from 300 to 900 s | 472,510 | Not run to its limit; those messages now fit |

The third we found by listing the view's parts and asking what a client controls in each. Each distinct delay had a set of its own, so a queue could have 900.
The same list gave long polls, dead letters bound for a dead shard, and deleted queues, whose views stayed for six minutes outside every quota.

Since the state is replicated, all replicas die together, and again at each start.

## Making it small first

A budget does not help a node that must start on what an older build stored. So the parts had to shrink, or be spared.

- **Deadlines** were 16 bytes a lease, and as much again for stale ones. Now 32 neighbours share their earliest deadline, and when it comes their
  records say who is due. A lapse may so read 32 records of one cached page. Delays use the same class, and lost their 900 lanes. A queue with one delay pays for
  that: a byte a message, where it paid nothing.
- **Attempt IDs** are the bulk of a lease, and only a hint. A view drops them for a tenant far past its share. A retried receive then gets other messages,
  and the first ones wait for their timeout, as in SQS.
- **Bitmaps** were not as small as we had written. RoaringBitmap keeps a split run as runs, at four bytes each, and does not shrink its arrays.
  A set now tidies itself, the more rarely the larger it is, and measures itself then.
- **FIFO groups** did not shrink. They decide what may be delivered.

The new build started on each cluster that the old one had died of, in under 10 s, and a purge brought the heap back down.

| Stored | Live heap after the start, of 80 MB | A neighbour's receive of ten got |
|---|--:|--:|
| 787,410 leases | 20 to 21 MB | 10 |
| 472,510 delayed messages | 23 to 24 MB | 10 |
| 393,210 FIFO groups in flight | 57 to 60 MB | 1, as the groups alone overfill the budget |

The last row is a narrow margin. Paging groups to disk would close it, and belongs with a new layout of the engine's rows.

## Whose budget

| Option | Why not |
|---|---|
| A lower limit for each queue | A tenant has any number of queues. |
| A count of messages in flight | A lease takes from 1 to 260 bytes, and lapsed leases, delays and stragglers are not in flight. |
| A fixed part for each shard | It needs no shared counter and no word from followers. But with 32 shards a default node would allow one queue about 100,000 messages in flight, or 25,000 groups, where the manual says 2 million. |
| A fixed part for each tenant | 3,000 parts of 85 KB are of use to nobody. |
| Deciding at apply | Replicas of different sizes would disagree. |
| **The node's, shared by a dynamic threshold, and judged by leaders** | Chosen |

A leader sees only its own node. In a large cluster one follower can hold a tenant's shards under a dozen leaders, each of which sees room. So a follower
tells the leader when a tenant is past its share there, and repeats that by a timer. Telling only when the view grows, as [dedup keys](dedup-table.md#the-cap) do, would leak:
refused receives write nothing, so the notices would stop, and each lapse would let more through. A follower that is down tells nobody, and must later follow what was allowed without it.

Refusing every receive past the share would be a trap. Lapsed leases and blocked groups are freed only by receiving them. One message in flight
needs no table in a view, so that much is always allowed.

The plain path pays little, by design; we did not time it. Charges are rounded up to 512 bytes and a lone lease costs none, so most changes touch no shared counter. While the
whole node holds less than one tenant may, no tenant is looked up.

## Wrong guesses

- We first charged the heap of deadlines by its array. The array grows by half at once, so a tenant just under its share leapt past the whole
  budget, and a neighbour was refused. A charge must rise smoothly: each entry now pays for the next growth too.
- We first ran the hoarder in simulated nodes of every size. In five of 101 seeds its neighbour was refused, all with the smallest budget, 128 KB.
  There the ordinary workload is itself a large holder. The hoarder now needs 512 KB. A real node has at least 8 MB.

## Why the simulator missed it

It had one tenant, whose workers gave every lease back within four seconds, and it checked only what clients saw. Memory was not in its model. Seeds from 8,000,000 now have
a tenant that hoards. They demand that it is refused in time, that no node is charged over twice its budget, that the neighbour is served, and that all charges end at zero.
Whether charges match the real heap is beyond a simulation; `bin/faults hoarded-leases` runs the same story on nodes of 256 MB.

## What is left

- Delayed sends are admitted by the share but charged at commit, so those under way can overshoot it. So can renewals of lapsed leases, by a few bytes each.
- A held-up FIFO group still costs the heap two bits or more for each waiting message, now within the budget. It could be read from the stores instead.
- A deleted queue's marker stays on disk for ever.
