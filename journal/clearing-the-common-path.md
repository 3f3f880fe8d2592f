# Clearing the common path

**Decision.** A call reads one flag before it runs. A message's record has named states and one table of transitions. The packages `call` and `lease` cannot reach recovery, moves, tasks or topics. No stored or sent form changed.

## The problem

A review of format 8 counted four questions about recovery in every call, three lists of call kinds with defaults, and a `Shard` of 33 fields that 30 classes took whole. A record's kind was an integer that any method could set, and one state was guessed from its times.
None of that was shown to be slow. But the middle layers are to be rewritten for speed, and nobody could say what a receive depends on.

## The gate

| Option | Why, or why not |
|---|---|
| A standing stored in each queue's view | The first idea. But while a shard recovers it has no views, a call can name a subject that has none, and every event would have to visit all queues. One standing also ends by the clock. |
| **One flag for the shard, set by events, and a queue's standing worked out only while that is off** | The common case is one read. A missed event can matter only as the flag goes off, and few places do that. |

The plan had three standings: open, recovering and owed messages. Keeping every call's behaviour took nine, since a recall has stages, and a FIFO queue differs. `Standing` lists them with the needs that each holds back.
Two rules did not fit that table, and stand beside it in `ShardGate`: a subject that an earlier release closed is refused, and a message may not end while its arrival's note has failed.

A shard for which the catalog holds an earlier release's loss never sets the flag again. It pays what every shard paid before.

## States

| Option | Why, or why not |
|---|---|
| A new first byte for a returned message | It needs the version gate, and the guess would stay for every older record, which is any lease. |
| **The same bytes, with one form kept for it** | A lease of no length and no attempt now means "returned". A real lease that would look so is stored as ending 1 ms earlier, which no reader can tell from any other lapsed lease. |

That replaced a rule by which a handed-back message stayed hidden for 1 ms. A lease that an earlier build stored in that form still reads as returned, which costs one read of its body before it becomes a dead letter.

Writing the table showed that `finish` had stood for three transitions, and `move` for two: after a loss, a move can begin again from any live state.

## What a lease sees

The plan was two interfaces, for exhausted and for stranded messages. `Operation` and `Send` needed one more each, for moves on their way in and for keys that a loss took. A receive's word to a move task now goes through the views' observer.
`ShardExchange` and `Management` left `call`, since rare calls do need the whole shard. The rule in `ArchitectureTest` lists what is allowed, so that a new package is forbidden from the start. It forbids `Shard` too, or it would prove nothing.

## Checks

108 seeds from twelve families, accepted losses and topics among them, were run on one base before and after the three changes. Their whole traces, counts of events and final random states were equal.
The millisecond of a returned message came afterwards, since it does change behaviour. No seed has an earlier release's loss: only the tests on stored data cover that.

Speed was not measured, and no gain is claimed. The review expected about 300 lines fewer. There are more, for the interfaces and tables.
