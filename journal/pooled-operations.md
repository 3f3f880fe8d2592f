# Operations from pools

**Decision.** A send, receive, delete or visibility change is [one pooled object](../docs/internals/architecture.md#the-data-path-allocates-nothing), which is its own
listener and its own reply. It counts its holds, and goes back to its pool at zero. The pools belong to a loop, not to a shard.
Waiting polls are linked into a list that hangs on their queue's view, behind one heap and one timer a shard.

## The problem

Each call was an exchange, a chain of closures and some lists. Each long poll added a set entry, a timer and often a new room with two sets.
These classes allocated 2,300 bytes a message, when the aim for the whole cluster was 1,000.

## Numbers

Three nodes, the main job over 60,000 queues, async-profiler on one node. The figures are for the operations' classes alone, without the view.

| | Rate | Bytes a message | µs a message | Share of all CPU |
|---|--:|--:|--:|--:|
| Closures | 10,000 | 2,300 | 5.5 | 0.9% |
| Pools for each shard | 6,000 | None sampled | 12 | 2.1% |
| Pools for each loop | 6,000 | None sampled | 5.5 | 1.2% |

Only the bytes are a result. Each row is one run of 100 to 200 samples on a busy host, and other layers changed between the runs.
**They show no gain in CPU from pooling itself.** What the engine gives is an interface that lets the layers around it drop their copies.

## What went wrong: a pool for each shard

We took a reused object to be a warm one. But one shard gets a call every few milliseconds, and by then its pool, the pool's list, the
list's array and the slot have all left the cache. `Pool.take` and `ArrayPool` were the largest items under the engine's entry and under a delivery.
A new object has no such cost, as it lies next to the last one. With one `Workspace` for all shards of a loop, the slot that is taken is the one that any
shard gave back last. It also makes the bound on spare memory independent of the number of shards. The price is that an operation learns
its shard with each call, and must forget it, or a spare would keep a removed shard's stores alive.

## Choices

**Holds, not generation numbers.** A call can end, or be cancelled, while its writes are still under way. With a generation number
the slot could be reused at once, but a late callback must still end its reservation, and so needs the old call's state. Using a slot with no
hold breaks an invariant, in production too.

**A listener for each write.** A write that fails can be answered before an earlier one that commits, so a batch cannot match outcomes by counting.
Each message has a pooled `Claim` or `ReceiptUse`, linked from its call. A stream's append answers in order, and so a send needs none.

**Receipts go in rounds.** Each receipt used to be a small machine with a barrier of its own. Now a call swaps what it can, and then passes one barrier
for the rest. A batch that mixes current and stale receipts waits for a commit and then a barrier, where it waited for both at once.
The rounds also showed a gap: a batch could be refused as overloaded after one of its swaps had committed. It is now repeated.

**The reply is written after the commit.** Bodies wait in one pooled array, and the reply's fields are put around them as it is encoded into the link.
Building the whole reply first would have needed fixed-width receipts to patch, and a way to cut out a message whose claim lost.
The budget for bodies is charged that array's capacity, which can be twice their size.

**A heap, not a wheel.** Waits are mostly of one length, so a new one goes at the heap's end and stays there. Alarms need single milliseconds and waits last 20 s,
which a wheel would cover with levels or 20,000 slots for each shard. Neither was timed. The loop's timer is not moved when the earliest wait is cancelled, so it fires
once for nothing. No alarm is set for a lease that lapses after the room's last wait ends, which is the usual case: 30 s against 20.

**A room is an object, not fields of the view.** Two list ends, a count and an alarm would cost every idle queue about 30 bytes. A pointer costs 4,
and one more cache line for a queue that has a poll.

## Left as it was

A commit of a claim or a delete stirs its queue's room, so a standing poll is tried about twice in vain for each message. Skipping those tries needs a rule for
when a delete can free something (FIFO groups, the limit in flight, the tenant's memory), and a wrong rule leaves a poll asleep beside a message.
Serving rooms was about 1 µs a message in all.
