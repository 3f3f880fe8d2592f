# The queue view

**Decision.** Every replica keeps a view of each queue, derived from the two stores. Its usual case is [one flat object](a-queue-in-one-object.md).

## The problem

A receive must find the next visible message, and a count must be exact, without a scan. A node holds
hundreds of millions of messages and, at full load, some 30 million finished records that wait out
their five minutes. Neither a failover nor a restart may read them.

## What we chose

Every replica keeps an index over the two stores, fed by their listeners. It changes only after a
commit. The leader adds reservations, so that its own writes do not race.

**Sets, not counters.** Counters were the first idea, and were dropped on paper. A view can be loaded
while the stream is ahead, so that a message is already released while its record still says leased.
The later "finished" event would then lower a counter that never counted it. Adding to and removing
from sets is idempotent, so events can come in any order and counts are set sizes.

**The backlog is implicit.** Visible messages are everything past a cursor, plus stragglers before it.
The cursor moves on state events alone, so a claim may arrive before its append. A bitmap of every
waiting message would have cost a bit each and an operation per send.

**Loading leaps between the stores.** A released message is finished or under the floor, so its record
need not be read. The stream skips runs of released messages, and the state store skips runs without
records. With 100,000 finished records, 99,000 waiting messages and 1,000 in flight, a load took 0.8 ms
(3.3 ms the first time), and a scan of all records 3.2 ms (8.3 ms). That was on simulated disks with
warm caches, on a busy machine. The load costs far more for each record that it reads, so it wins only
because it reads few. Saving the view at checkpoints was the other option. It would have been a third
piece of state to keep consistent with two groups.

**No message has a timer.** Leases and delays share [one deadline for 32 neighbours](a-budget-for-views.md#making-it-small-first).
Finding delays again after a restart means reading 15 minutes of tags. A queue records in its profile where
its first delay was, so that all other queues are spared.

## Numbers

The memory figures are in [the manual](../docs/internals/queue-engine.md#the-view). The structures are primitive
arrays on the heap, not off it, under [a budget](a-budget-for-views.md).

One profile of a node (Flight Recorder, 1,928 samples, 20,000 messages a second offered over 6,000
queues, on an overloaded machine) put 13% of Java samples in the engine's own code, and another 6% in
the stores' reads and writes made for it. Making and dropping a bitmap for a queue's only message
stood out, so a set that is one unbroken run now has no bitmap. We did not time that change. Later
work is in [cold objects on the message path](cold-objects-on-the-message-path.md).

## Checks

`ViewTest` keeps the two leaders apart, delays or cuts their links in turn and restarts nodes under
mixed traffic. Then each replica leads in turn and must agree with a full scan of the stores. It
passed 100 seeds (`-Dtideq.seeds=100`); eight run by default.
