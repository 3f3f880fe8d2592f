# A dead letter that a loss had moved again lost its lease

**Fixed.** A full survivor's stream lacked ten dead letters, while its state store had a worker's claims on them. The recovery finished those records, and the source sent the messages again.
All ten were visible, with no receives, and the worker's receipts were refused. [The tester of the recovery](../breaking-the-recovery.md) found it on real processes.

**The cause:** a record knew its message only by its sequence number, and a message that comes again gets a new one.

## Options

Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| Put the body back under its old number | The stream appends only, and numbers that it has leapt over read as released. A floor may also have closed that number by then. |
| The source names the old number, which it has from the first answer | A long poll can claim a message before that answer is stored. A source that stops just then never learns the number. |
| Hide all that comes again until the last known lease ends | It hides other messages for up to 12 hours, and loses counts and receipts. |
| **The body names its move, and a claim copies that name** | Chosen. The target needs nobody else's memory. |

The append and the carried lease are writes to two groups, and the leader can die between them. Closing the queue meanwhile would need a state of its own, and a way out of it.
But a receive and a move task both read a body before they write, so each looks for a waiting lease then. That needs nothing in memory, and so holds under any leader.

The lease waits beside the profile, since a purge or an expiry raises the floor over its old key. A retired key can never be created again, so its index entry includes the count of losses.

## What the first version missed

It passed its own tests and the tester's script, and then failed 2 of 100 seeds under the simulator's new check. A message had moved from A to B to C, and was held in C. Both arrivals were lost, so it came again in B, and was visible there.
Hiding it in B would have refused the worker's delete. So B now makes its move again. That gets a new number, which is why C looks for a *trail* instead: a hash of the first move, plus a constant for each later one.

The test for that showed **an older loss**. If B had been purged meanwhile, it told A that the message had ended, and A freed the last body. A record that had left now outweighs the floor.

Two more followed from reading, and each was shown by a test first:

- **If B had been deleted, the message was lost too.** B refused it, and A gave it up. Now B says which messages went with it, and A takes the others back. Having B pass the body on to C was dropped on paper: the inner call could wait for credit that the outer one holds.
- **A deleted message came again if its source had never heard of the arrival,** since the question needs the old number. Finished records now name their moves too.

## A deleted queue, and a loss on both sides

Taking the message back was not enough: it lacked its lease from C, and a purged or deleted A had no place for it. So B passes it on after all (`Relay`), by the stranded record that names C.
The fear for credit is met by refusing the outer call after a second, which frees it. Sending A straight to C was dropped on paper, since A would need B's way of moving and the trail in a new kind of record.

If the source lost the move too, only the target's stranded records knew of it. The recall now lists those after the inbox's rows, and the source marks them as moved. The existing repair does the rest.
They have their own cursor, since merging them into the inbox's order would read them all for each page. Without these two fixes, all nine new cases failed.

## A message that had moved twice

A message that moved from A to B to C was doubled in two ways. Neither was a limit, since C's inbox had the row.

- B's survivor missed both moves in both stores, and a replica of C was behind. The recall remembered only settled moves, so A sent it to B again.
- A never heard of the arrival, or lost the move. B then moved it under a new number or a guessed one, and C took it twice.

Both had one cause: only A's record joined the two moves, by the message's serial number in B.

| Option | Verdict |
|---|---|
| Count unsettled moves too | A would free the last body but C's, and it mends only the first way. |
| Have C refuse a trail that it has seen | It needs a second index, and B still shows the message if it missed the move. |
| **C's row names the move before, and B's record keeps its number** | Chosen, and the only one built. |

So the recall writes the stranded lease that B's state store missed, and the existing repair does the rest. The set of settled moves in memory, and the serial numbers in answers and questions, are gone.
Four orderings had to hold:

- B takes no move until it has tried to list its own, and makes none to a shard that has yet to list.
- B's list of lost arrivals is incomplete until it has heard every inbox. So a source that lost the first move too keeps asking.
- A does not say that it has repeated its moves while a batch is unanswered. Otherwise B's note could expire while B is full.
- B gives no floor while it has such notes, since a floor would swallow an old number.

That costs about 25 bytes in the row of each move but a message's first, and a note for each such move that a survivor missed. A body that has moved on now passes through B once more. Of 17 test cases, 11 failed before.

## Longer chains

[Since fixed](../chains-of-moves.md). This is how it stood before.

A row names one earlier move, and that gives the trail of one more. So a message is still doubled if survivors missed its whole stay in three queues in a row,
or in two while its first source lost the move. The guarantees' row on "no record of its next move" describes this. But the last row's trail is a function of the first move, so a search could tell, and that row's proof does not reach this far.

A second reader, a model, swept chains of moves over shards that were all lost, with each survivor behind in its stream, its state store or both, and the losses accepted in rising and in falling order.
No message was lost. All 54 cases of two moves held. Of 162 with three moves 10 doubled, and so did 6 of 18 with four, whose middle queues were wholly missed.
**One wholly missed stay is enough,** if the next queue's stream lost the arrival: the memo goes with its row. The guarantees' row does not cover that, so it is a known issue, with a marked test in `UndoneMovesTest`.
To name one more move in each body would only raise the number of moves. Naming all has no bound, since a message can be redriven for ever. Neither was built.

## Cost

A message that was sent directly pays one comparison with null in each step. A dead letter's body gains 16 bytes, and a redriven one's none. A moved message's record gains three numbers and 8 bytes.
While the source is down, the worker's receipt gets 503, so it cannot extend its lease. A redriven message still comes again under a new ID.

## Tests

`UndoneMoveLeasesTest` has the lease, the count and the receipt; a second loss; several lost moves in a row; a waiting poll with a leader that dies after the append; and a source that never heard of the arrival.
They replace a test which demanded that the receipt be refused. The simulator's `MoveLedger` now holds leases through a loss.
