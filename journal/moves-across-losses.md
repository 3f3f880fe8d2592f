# Moves across an accepted loss

**Decision.** A move is named by its message's serial number. The source keeps the body until every replica of the target has the message, and the target keeps the name
until every replica of the source has the move as finished. After a loss, each side completes what the other lacks. [The manual](../docs/internals/moves.md) has the steps.

## The problem

A move is four writes to three Raft groups, and an accepted loss cuts each group's log at a place of its own. Three bugs came of that:
[old messages in neither queue](bugs/moved-and-lost.md), [a full replica that dropped their bodies](bugs/full-replica-dropped-moved-bodies.md), and [a purge that came back](bugs/undone-move-revived-a-purge.md).
The repair of the time kept one high-water mark on each side, and guessed which messages lay between them.

We listed what a survivor can lack, and what then still knows the truth.

| The survivor lacks | Without a repair | Who knows |
|---|---|---|
| The arrival | The message is lost, however old | The source, while it has the body |
| The source's *Finished* | Nothing: the repeat is a duplicate | The target's mark |
| The source's *Moving* too | It is in both queues, and its next move gets a new number, so the target takes it twice | The target, if it knew *which* message it took |
| The arrival, but not the delete that followed | A repeat would revive it | The target's state store, if the source can name the copy |

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Have a full replica keep a body whose record says that it moved | It mends one shard's loss, and ties the stream's pruning to the state store. A healthy source still frees the last copy after a second. |
| Keep target and number in the finished record until the source's own replicas have released the body, and renumber unfinished moves after a loss | It waits for the wrong replicas: the target's matter. Renumbering accepts the duplicates of the third row. |
| Keep the high-water mark, and resend in the order of the numbers | A new move that arrives first lifts the mark over the lost ones, which are then dropped in silence. So each batch must name its predecessor, and a million kept moves must be sorted by number. The third row still needs a record of each message. |
| Send only once every replica of the source has the move | One dead node would stop all dead letters. |
| **Name a move by its message, and keep a row for each** | Chosen. Order no longer matters to exactly-once, any subset can be asked about or sent again, and the name survives a rollback of the source. |

The name is the serial number and not the sequence number, since a restore from a copy gives sequence numbers out again.

## How long each side keeps its part

Raft's heartbeats already said how far every member had synced, so "on every replica" cost no new message.

We had once rejected keeping bodies, since one dead node would fill the disks. Two things bound that. A body also goes when the target has released its copy, so the source
never keeps more than its targets hold. And the heap has only a bitmap of them: the first draft kept 40 bytes for each, which a redrive of ten million would have made 400 MB.
The same rule prevents a deadlock. A replica that is full of moved bodies could otherwise never catch up, as they would wait for it.

For the target's rows we weighed three ends. Expiry after the longest retention needs no protocol, but at 1,500 dead letters a second keeps 1.8 billion rows. A floor that rides
on later batches leaves the last rows for ever. So the target asks, once a minute while it has rows.

## Wrong guesses

- **We thought that the first three rows were all.** A message can move again, or be deleted, in the seconds before its first move settles. A resend then made a second copy.
  Hence the three kinds of evidence in the manual. Each has a test that fails without it.
- **The floor cannot tell a purge from a loss.** Retention soon raises it over the numbers that a recovery leaps. So it is noted before the recovery.
- **A floor was kept by source and target subject.** A restored catalog can give one subject to queues on two shards, and one's floor would have swallowed the other's moves. It now names the shard.
- **A view can lack a moved message** whose body its stream had already released. An assertion to the contrary stopped a node in 1 of the first 200 seeds.
- **A recovered shard could not serve after one round of questions.** It takes no message until a second replica votes, so clients would have seen its queues without the moves that were owed. They now wait for up to 30 s.

## How it was checked

Each rule was taken out in turn, and a check had to fail.

| Without | Caught by |
|---|---|
| Keeping the body until every replica has the arrival | 12 of 27 loss seeds |
| The recall | 2 of 30 loss seeds |
| Waiting for the source's replicas before forgetting | `SettlingTest` |
| The loss note, the list of messages that moved on, the forwarding record, or the wait of a FIFO queue's new moves | `UndoneMovesTest` |
| A new leader's doubt | Nothing at first, since that leader soon sent the batch itself. `LeavingMessagesTest` gained a case. |

An older planted bug also survived, as its test dropped a replica before the move had begun. The test now waits for the move.

## What it costs

One more write to the state store for each move, a row of about 55 bytes for six minutes, and a second more before the body is freed. Sends, receives and deletes do none of this.
While a replica of a target is away, the messages that were moved there take room twice. A cycle of dead-letter queues then keeps a copy for each round, until its last copy is deleted.

## A source that showed a deleted letter

A message counted in its source until that heard of its arrival. Under a one-way cut it was counted, listed and read there after its target had deleted it.
A source cannot tell that from a target that died before the batch came, where the message must be counted.

| Option | Verdict |
|---|---|
| Count it in neither queue while it moves | A count would miss a live message for as long as its target is down. |
| Let the target hide it until the source has finished | No call is refused. But it adds a phase and a pinned state to every move, and a dead source then holds back letters that are safe in a sound queue. |
| **Ask the target, and answer 503 if it is silent** | Chosen. |

Asking about every move would fail a source's counts whenever its target's shard is down. So the router says when no attempt has left the node, and only batches that may have been sent are in doubt.
The question also replaced a search of the queue's later tags, by which listings avoided showing one ID twice in a cycle.
