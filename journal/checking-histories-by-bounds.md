# Checking histories by bounds, not by search

**Decision.** The checker works out when each message may and must have existed, and holds every call to those bounds. It does not search for a linearization, and shares no code with the product.

## The problem
The promises are about what clients see, so the judge has to be a record of calls. Three things make
that hard. A full-size run has 150 million events. Under faults many calls have no known outcome.
And a checker that raises false alarms is soon ignored, while one that excuses too much passes
everything. It was written from the promises and the SQS contract, before a cluster ran and without
reading the product's code, so that it could not share a mistake with it.

## Options
- **A linearizability search** against a model queue. Only reasoned about. It is exponential in the
  number of overlapping and unknown calls, and we have thousands of each. It would also demand more
  than we promise: a count is read from two stores, and a listing spans pages.
- **Totals at the end** (sent = received). Cheap, but blind to stale reads and to two owners at once.
- **Bounds for each message.** Chosen. Messages are independent, and receive counts put a message's
  deliveries in order for free. From the calls that touch it we get four times: it may exist from,
  surely exists by, may be gone from, and is surely gone by. Nearly every promise is then one
  comparison. A count must lie between the number of sure lifetimes that enclose the call and the
  number of possible ones that touch it, which a sweep with a Fenwick tree gives in n log n.

## Why it is sound, and still strict
- An unknown call may take effect **at any later time**. A limit such as "15 s after it began" would
  be wrong, because log time stops in an outage and an uncommitted entry can commit after a restart.
- That would let one unanswered purge excuse every later loss. So the clients resolve their
  unknowns: they repeat a send with its dedup ID, a delete with its receipt and a purge with its
  invocation ID until there is an answer. And only two of the mixed workload's queues are purged.
- Evidence withdraws excuses. A purge that ended before a message was last seen did not take it. An
  unanswered delete did not win if the message came again, or if its repeat was refused.
- A move to a dead-letter queue is a send of unknown outcome to the target, so it needed few new rules.
- A tighter lower bound on counts, the least number of live messages at any one instant of the
  call, was rejected. It assumes that both stores are read at the same instant, which is not promised.

Each rule has a bad history that trips it, and most have a tricky good one that must not.

A file is written in 251 parts by queue, and checked a part at a time. A synthetic history of 30
million events (10 million messages over 251 queues, 1.1 GB) took 13 s on four threads with a 512 MB
heap, on a busy machine. One queue must fit in memory, so `cleanup-race` spreads its 50 million.

## What it found
1. **The first request on a new connection could vanish.** A few calls in every run got no answer
   at all, and `KEEPS_SERVING` flagged them in `stale-reads`. Netty's registration listener was added
   from the accepting thread, so it could run after the first read. The load generator and the SDK
   tests met the same fault. Retries hide it, and it would have shown only as a rare 30 s stall.
2. **A dead letter had two IDs.** A receive gave its original ID, a listing gave the ID of its new
   place, and `GetMessage` said that the first was gone. It was found in the very first run. It had
   been a deliberate shortcut, to spare an index, and each half passed its own tests. Now it has one ID.
3. **A refused call had an effect, and we blamed the checker.** Seeds 1 and 3 of `random`
   showed early redelivery. Each time a change to 0 s had been applied, the answer was lost in a
   pause or partition, another worker received the message, and the node's own retry was refused as
   stale. We loosened the checker and called it an edge. That was wrong: [the product was at fault](refusals-after-a-repeat.md),
   and the checker is strict again.
4. **A FIFO delete was refused, and then took effect.** Seed 3 showed a message lost, once the
   workload had bulk in it. The first try had proposed the delete before the timeout ended, and sat
   uncommitted behind a stalled disk. The node's retry found the timeout over and said so after a
   barrier, which does not wait for pending entries. Then the first try committed. "Lapsed" was the
   one refusal that rested on a clock and not on the log. It is now written before it is answered.
   Had we answered finding 3 by distrusting every refusal, this would have passed unseen.

## Whether it can fail
Patches from `planted-bugs/`, each against a small scenario, once:

| Bug | Scenario | Result |
|---|---|---|
| `ack-before-fsync` | `stalled-disks` | caught |
| `barrier-without-quorum`, `read-without-barrier` | `isolated-leader` | caught |
| `dedup-not-in-snapshot` | `dedup-after-purge` | caught |
| `delete-ignores-receipt` | `expiry-race` | caught |
| `wiped-node-votes` | `wiped-voter` | caught |
| `sweep-touches-neighbour` | `cleanup-race` | caught |
| `read-without-barrier` | `stale-reads`, `paused-leader` | missed |
| `swap-without-revision` | `contended-receive` | missed |
| `vote-for-shorter-log` | `rolling-kills` | missed |

With `read-without-barrier` it is still the leader that answers, so lagging followers cannot expose
it. The other misses were not traced; they probably need an ordering that real processes seldom
meet in a few seconds. That is the simulator's part.

## The rig
- A cut link holds its bytes and delivers them late, or drops them on a reset. Closing the sockets
  would be kinder than a real partition, and would never show a node a message from the past.
- Traffic is an open loop with separate room for each pair of queue and node. In a closed loop every
  worker soon waits on the paused node, and the healthy ones go untested just when it matters.
- The first `overload` took capacity from 64 closed-loop workers, and then measured a goodput of 240%
  of it. It had measured latency. It now takes the best of three sizes.
