# The router holds bytes

**Decision.** A router encodes a call once, keeps those bytes in a reused slot for its repeats, and knows only the call's fixed head. An answer names its slot. Calls for this node take the same way as all others.

## The problem

At `ff4eea3` a call was a `Pending`, a `Held`, a `Request`, an `Ask` and two `ShardTime`s on the way out, and a `Beacon`, an `Answered` and a `Waiting` on the way back: 1,500 bytes a message in routing alone, and 44 now.
Calls for the same node were passed as objects through outboxes of their own, so there were two paths, and the simulator's local calls never met the codec.

## Choices

| Question | Chosen | Why not the other |
|---|---|---|
| Where is a call encoded? | In one warm buffer, then copied to a slot of its true size | LZ4 needs room for its worst case, so a 2.3 KB payload written straight into its slot would hold 8 KB. |
| How does an answer find its call? | It carries the slot's index and the call's ID | A map costs a probe, and a linked one touches two cold neighbours at each removal. The rare walks (a new leader, a late call) sort by ID instead. |
| When is a slot reused? | Only after a reply | A refusal or a cancellation can be followed by a callback or a ticket that still names the object. Those leave it to the collector, and need no generation numbers. |
| Whose is the budget? | The node's, taken in slices of 64 KB | It was divided among the loops. Clients now gather on few loops, which would have had a seventh of it. |
| Does the shard look every key up? | Only if some key or tenant has changed since the gateway's copy | Two map look-ups and a string for every call could only repeat what the gateway has just checked. |

These were reasoned about, not timed against each other.

## A bound that was missing

A shard notes each repeated visibility change for a minute, so that a late copy cannot undo the next one. Those notes had no limit, and cannot be dropped. Past 8,192 a shard now refuses the repeat, which then needs no note.

Spare slots had no bound either. A route dropped them only at a tick with no call, which one long poll prevents. So each route of each loop kept its largest burst for good,
outside every budget. A route now drops the spares that ten ticks have not needed. Their places in its two lists, about 8 bytes each, stay until it is empty. Reading found this, not a run.
Since then the slots have become [the loop's](credit.md#the-cost-of-a-call), under the same rule.

## A wrong guess

We expected flat stores, engine and routing to show in the total before the gateway was rebuilt. They did not: `007114b` had all of them, and cost 281 µs at saturation against 276 for `ff4eea3` (medians of three alternated runs).
It also carried the new budgets and checks, and adapters that turned the gateway's records into frames and back, with 6.8 KB of copies a message. We did not separate those.
