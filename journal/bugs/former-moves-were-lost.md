# An accepted loss took messages that had moved before the upgrade was finalized

**A limit of old data.** Since [only formats 8 and 9 are written](../migrating-old-data.md), no such move begins, and `status` says when the last has ended. The tests now start on saved disks.

**Fixed.** [The guarantees](../../docs/guarantees.md#where-the-promises-end) state the rest.

**How it showed.** A survivor's stream lags, 600 messages are redriven on version 6, two disks are lost, and the operator finalizes and accepts the loss. All 600 were in neither queue, though the survivor had every body.

**Cause.** [The new design](../moves-across-losses.md) protects only moves of the new form, and we had called the others a limit. That was wrong: release 0.2.0 puts such messages back, by comparing two high-water marks.
We had also stopped writing the source's mark, so going back to 0.2.0 would not have saved them either.

| Option | Verdict |
|---|---|
| Use the new form at once | It stops a node of 0.2.0. |
| Refuse to finalize while a replica lags | `accept-loss` needs a finalized cluster, so that shard could never be recovered. |
| Append the bodies again, to the source or the target | It needs room, and the usual survivor is behind because it is full. The finished record does not say which target, or whether it was a redrive. |
| Swap the finished records back | They are retired after five minutes, and a lag that spans an upgrade is longer. |
| **Release what has surely ended, and reopen the space** | Chosen, and the only one built. No body is copied, and IDs and order are kept. It costs one new write in the state store, which only a recovery makes, and so only a finalized cluster. |

The recovery of such a source waits for its target's shard, and logs that. To serve meanwhile would let the sweeper free the bodies.

## What no node can know

| One history | Another, with the same stored state | Choice |
|---|---|---|
| Messages 1 and 2 are redriven unseen by the survivor's stream, and their records are retired. | 1 is deleted or purged, and only 2 is redriven. The floor, the note and both bodies are the same. | Keep both, as 0.2.0 does. A loss is worse. |
| Message 1 is redriven unseen by the survivor's state store, and deleted in its target. | That happens to message 2. The target has one number, a revision that the survivor never saw. | Keep both in the source. |
| A leader of 0.2.0 moves message 2 and purges 1, seconds after the survivor's stream fell behind. | The state store was leaderless for six minutes, so its clock is that far behind the stream's. Then the stream falls behind, and 1 is moved. Six minutes later its record is retired, 2 is moved, and the queue is purged. Both log times end as in the first history. The wall clocks have stepped back, and the survivor has restarted. | Keep both. |

A source whose stream was current has freed the body within seconds, and then no disk has it. Two tests in `UndoneFormerMovesTest` show that loss and the second row, and are expected to fail.

| Remedy | Verdict |
|---|---|
| Make an old-form move only while every replica of both shards has it | Built, and dropped. The source called `Stores.awaitLevel` before it sent, and the target before it answered. With one node of three down, a dead letter then never left, and its FIFO group delivered nothing for the 60 s that we waited. That breaks a promise under an ordinary fault, and at each restart of a rolling upgrade. It does nothing for the moves that 0.2.0 made. 150 seeds missed the stall, so `deadLetterDoesNotHoldUpItsGroupWhileOneNodeIsDown` now guards it. |
| Finalize only while replicas are level | It makes matters worse. A lagging survivor lacks the same old moves whether or not the cluster was finalized, and to wait only makes more of them. |
| Refuse to finalize amid a salvage of 0.2.0 | What returns there is what 0.2.0 did not record, and returns under 0.2.0 too. A second loss could then not be accepted. |
| Keep the bodies until the target is level | Not built. It would mend the loss, though not the double, and only under this build's leaders. Version 6 has no call that asks that, so they would stay until the upgrade is finalized. |

## A recent purge returned

A finished record stays for five minutes, even below the floor. So while every lost move is younger than that, a message with no record was not among them. The repair did not know their age, and brought back purged messages too.

| Option | Verdict |
|---|---|
| Compare the two stores' log times, or wall clocks | The third row above defeats both, and a wrong guess loses messages. |
| Look for a young record with a revision below the target's number | It is sound, and would date some of 0.2.0's moves. But it finds one only by luck: a move to that target must have arrived in the same five minutes. Not built. |
| List the moved messages in the note | Dead letters are scattered, so the list has no bound, and the old protocol cannot say when to trim it. |
| **Date the moves in the note** (`HandoverTimes`) | Chosen. One checkpoint every 15 s, and 20 at most, so a move can look up to 15 s older than it is. 0.2.0 ignores them, and drops them if it writes the note, which is the safe direction. |

A second reader, a model, found the third row sound, but only where no such young record exists. Where one does, the return of purged messages is a choice and no limit.
This fix and the next also held on three real processes with a full survivor, in one run.

There were two traps. A recovery can wait for its target's for hours, so the age is taken as of the recovery's first start, which is stored.
And the repair itself retires the records of lost moves: if it was then cut short, it would take those messages for purged ones. So it releases first, then drops the dates, and only then retires.

## A FIFO group had two workers

Messages returned ahead of a later one that a worker held, and a group was closed only by its head. To close it while any message is in flight would also hold back a head that its worker has released, which 0.2.0 delivers.
So the rule is that no message is delivered *for the first time* while one of its group is in flight. That always held without a loss. The first version missed the shortcut for queues with one visible message, which a test showed.

**Test.** `UndoneFormerMovesTest`. Without the fix 11 of its 12 cases failed, and the other is the control.
