# Finding a shard's leader

**Decision.** A router probes a shard's replicas, which tell it when one wins, and sends a payload only to a node that says that it leads. The waits have [since been shortened](../docs/internals/routing.md#finding-the-leader), and [credit](credit.md) has replaced resends to a busy shard.

## The problem

A killed leader resets its connections, but a paused or cut-off one says nothing. A long poll is silent for 20 s when all is
well, so its silence tells nothing either. And a failover at peak leaves tens of thousands of 4 KB calls held.

## Options

Only the last was built; the figures for the others are arithmetic.

- **A timer per call, then try the next replica.** 300,000 timers a second, and every guess carries a payload.
- **Probe all replicas every 200 ms while polls are parked.** With 27 nodes, 4 loops and 108 shards that is 175,000 probes a second in an idle cluster.
- **A new leader tells every node.** At 1,000 nodes, the first elections would send 4 million messages and connect every pair.
- **A probe that also subscribes.** A replica remembers who probed it for 10 s, and tells them when it wins. Parked polls then need a
  probe every 3.3 s, and calls that are answered promptly need none.

A payload goes only to a node that has said that it leads. Following a hint therefore costs one more round trip, and an outage costs only probes.
One timer per loop ticks the shards that hold calls, and a shard looks at its calls only when the earliest is due.

In `FailoverTest`, a held send and a parked poll both finish within 300 ms of simulated time after the election, whether the old leader was
killed, paused or cut off.

## Smaller decisions

- **A shard may hold no more than is still free.** With a plain limit, calls for one dead shard would fill it in a second and
  starve the healthy ones. With this rule, *k* dead shards leave 1/(*k*+1) of the room, and there is nothing to tune.
- **Calls within a node pass through an end-of-turn batch,** even on the same loop. A direct call would let a reply's handler
  enter the engine from inside the engine's own callback.
- **Relaying is stateless:** a follower passes bytes on. It starts only after 1.5 s, longer than an election, since until then a
  follower's word that the leader is alive may just be out of date.

## A mistake

The router and the engine each added a receive's wait to its deadline. Both were then corrected at the same moment, and for some minutes neither
did. The router owns it now.
