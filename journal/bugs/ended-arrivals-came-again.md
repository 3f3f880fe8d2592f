# After an accepted loss, deleted and purged arrivals came again

**Fixed,** for arrivals since the upgrade was finalized.

**Found by** the project's own records, as a caveat, for moves. An independent test of full disks and losses found it for topics: 20 of 20 deleted copies returned.

**How it showed.** The survivor's stream lacks an arrival, and its state store has that message's end. The source sends it again, and it is delivered.

**Cause.** The state store knows a message by its sequence number, and the source by its own number. Only the lost stream joined the two, unless the source had heard the answer or a worker's claim had named the move. A topic keeps no sequence numbers at all.
And a deleted message's record was retired after five minutes, though a replica still lacked the arrival.

| Option | Verdict |
|---|---|
| A purge first writes a record for each unsettled arrival | With one node down, a purge of a million dead letters would take a million writes. It does nothing for topics. |
| Give copies an envelope, as moves have | Its mark in the tag takes the bits of a delay. It does nothing for purges. |
| A topic remembers the sequence numbers | In memory they go with its leader, which the same loss often takes. |
| Note arrivals only while a replica lags | Lag is known a heartbeat late, and a worker can be quicker. |
| **Note every batch in the target's state store** | Chosen, and the only one built. A survivor that has the end has the earlier note. |

**Fix.** `ArrivalNotes` are keyed by the stream's position, so they go as a range. After a loss the leader reads which lost arrivals had ended. It answers those as settled, and lists them to a source that has lost the move too. A record stays while a replica lacks its arrival.

**Cost.** One more write to the state store for each batch of moves or copies, which nobody waits for, kept for five minutes. While a replica is away, moves' notes and records stay until it is back or replaced. None of this was timed.

A leader that died between a batch and its note left none, until [the stream began to list them](../missing-evidence.md#arrivals-with-no-note).

**What remains,** from reading. A copy that was only leased comes again under a new ID.

**Tests.** All failed before: `UndoneCopiesTest`, `UndoneMovesTest.whatTheTargetKnowsToBeGoneStaysGoneThoughBothSidesLoseTheMove`, and the three stories of unheard arrivals in `LossBesideAnOutageTest`.
