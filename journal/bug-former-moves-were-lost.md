# An accepted loss took messages that had moved before the upgrade was finalized

**Fixed,** but for [two cases](#open). [The guarantees](../docs/guarantees.md#where-the-promises-end) state the rest.

**How it showed.** A survivor's stream lags, 600 messages are redriven on version 6, two disks are lost, and the operator finalizes and accepts the loss. All 600 were in neither queue, though the survivor had every body.

**Cause.** [The new design](moves-across-losses.md) protects only moves of the new form, and we had called the others a limit. That was wrong: release 0.2.0 puts such messages back, by comparing two high-water marks.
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

A source whose stream was current has freed the body within seconds, and then no disk has it.

## Open

A second reader found no proof for these, and each now has a test that is marked as a known bug.

- **A recent purge returns.** A finished record stays for five minutes even below the floor. So if the survivor lagged for less, a message with no record cannot have moved unseen. The repair does not work out the lag's age.
- **A FIFO group has two workers once.** Messages return ahead of a later one that a worker holds, though the survivor has that lease and could wait for it.

**Test.** `UndoneFormerMovesTest`. Without the fix 11 of its 12 cases failed, and the other is the control.
