# Finishing a salvage that 0.2 left after several losses

**Decision.** The copier reads the notes that 0.2 kept, and copies from a queue's older subjects too. The stream alone says how far a copy has come.

## The problem

[Recovery in place](recovering-in-place.md) kept a copier for one subject. But if a second loss has undone a finished copy, the bodies are only in the subject before, which the state store has as dropped.
The copier left them out, and the sweeper could release them. It also lost the bodies of moves that a loss had undone. The changelog warned of the first, and nobody knew of the second.

## How we knew

Real processes can hardly be stopped at such a moment. So `MakeSalvages` runs 0.2.0's own simulated cluster through a history, and saves the five disks with the list of live messages. `HalfDoneSalvageTest` starts this build on them.
Of the 50 first images whose shard had a leader, the old copier ended with the wrong messages in 25: 22 of 22 with an undone copy, 2 of 2 with undone moves, and one with a loss amid the copy.

## Options

| Option | Outcome |
|---|---|
| Keep such queues closed, and refuse `upgrade finalize` | Not built. It needs the same search for older subjects, a new condition, and a way back to 0.2. |
| Copy the older subjects whole | Deleted copies return. The notes exist to prevent that. |
| Read 0.2's notes | Chosen: two small readers. It writes two of 0.2's forms, the floor before a copy and the mark of an heir that is filled twice, so a node can still go back. |

The sweeper now spares a subject that awaits a copy, and every subject while its node has yet to hear of a loss. It keeps its view, to be swept afterwards.

## What we had missed

- **Copied bodies stayed for good** in 14 images. The survivor had a page's copy and not its release, and no sweeper came to that subject again. A page now releases all before it too.
- **34 images had no leader.** The kill had come before the acceptance was on disk. They became a case of their own: this build accepts the loss again, and recovers in place amid the copy.
- **Moves under way** needed no fix. Ten that had arrived are in `moves-under-way-1`, and twenty that had not in `moves-under-way-11`. Nor did the loss of one group alone.

## Checks

With the fix, 232 images ended with exactly their live messages, also with four power cuts of the leader. Eighteen are kept.
We then took out one rule at a time: the notes of copies, those of moves, either outcome of a move under way, and the sweeper's restraint. Each made a kept image fail but the last.
In all of them 0.2 had archived the older subject, so no sweeper came. `undone-drop-2` stops it just before that, and fails too.

## A survivor that missed a finished copy

0.2 ends its salvage on two replicas while the third's stream lags. The cluster is upgraded, the two lose their disks, and the third is recovered in place.
Its only bodies are in the old subject, which no queue has, so the recovery dropped them. We first filed that as a lead from reading. It was real: 16 images of 16 ended with the wrong messages.

The pass now begins by repeating each copy whose old subject still has bodies. That has to come before any repair, which finishes the records of the missing copies, and so would make them look deleted.
Such a shard stays closed until a second replica votes, since [one disk takes no message](one-voter.md).

The first try hung in 4 images of 4 where the copies had moved on to a neighbour: the copier asked its own shard for the arrivals, and that waited for the recovery. It now answers that question meanwhile.
Three more failures were the history's fault. It leased copies for 6,000 s, and a recovery in place keeps leases. With leases of 1 s, 36 images of 36 pass, and five are kept.

## What 0.2 did not record

Here the copier answers as 0.2 would have, and keeps the message.

- An heir that was filled twice, and then lost again: one of its numbers may have stood for two messages, so its deletions are not trusted.
- A source with an undone move, and a message with no record. Fifty purged messages and one move look like fifty moves whose records were retired, and then one more.
- The last moves that a target's stream has: a finished record does not keep its move's number.

A second reader checked these on paper. The first holds, and so does the last wherever other writes hide which revisions were moves. The second needs a lag of five minutes, or no record could have been retired. But [a short lag under 0.2 looks like a long one](bugs/former-moves-were-lost.md#what-no-node-can-know).
