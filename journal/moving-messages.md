# Moving messages between queues

**Decision.** Moves are numbered by the source and taken once by the target. A move that cannot be made is given up only after every
attempt at it is past its deadline: a purge then takes it, and one without a body goes back into its queue.
Since version 7 a move is [named by its message](moves-across-losses.md), and its number need not rise. Since version 8 [its source confirms it](confirming-moves.md), and a purge relies on no deadline.

## The problem

A dead letter leaves one shard and arrives on another, exactly once, through a crash at any step or an
outage of any length. A redrive is the same in the other direction.

## Options

Only the last was built.

- **Send with a dedup key, then delete.** Wrong after an outage longer than the dedup window.
- **Two-phase commit between the shards.** The target would hold prepared messages, and need the source
  to resolve them.
- **Numbered moves.** The source swaps the record to *Moving*. That swap's revision is a number that only
  rises, and the target keeps the highest that it has taken from each source. It costs one number for
  each pair of queues, for ever, and demands strict order: a batch stops at a body that cannot be read.

Each target has its own lane, so a target that is down holds up no other. The record is pinned, so
expiry or the queue's deletion cannot take the body from under a move.

## A purge while the target is away

A purge waited for the moves below its floor, so that no purged message would turn up in the dead-letter queue afterwards. With the
target's shard down, each purge of the healthy source took effect and then ended in a 503 after 10 s. A test even demanded that wait. The
simulator asks for service only while every shard has a majority, so no seed could object.

| Option | Verdict |
|---|---|
| Refuse before the purge takes effect | Honest, but a healthy shard then depends on a dead one. |
| Answer at once, and let the move go on | Purge the source, then its dead-letter queue, and the message appears after both. |
| Finish the record and answer at once | The same, from an attempt that is still in a socket. |
| Have the target ask its sources before it answers a read | Exact, but moves the dependence to the target. |
| **Stop sending, wait until no attempt can arrive, then finish the record** | Chosen. |

A move's call had no deadline at its target. It now has 3 s of the target's log time, and is refused in another term, since log time
stands still in an outage. A batch leaves only within 1 s of a barrier, or a deposed leader could send what its successor has given up.
That is one more round trip a batch. The purge waits 4.5 s from the last attempt. A target that answers still gets the message, as before.

What remains is an attempt that is in the target's log, uncommitted, when it loses its majority. That may commit later. But it does so
before the target answers any other call, so clients see a move that ended before the purge. [That was wrong while its disks stalled](bugs/purged-message-appeared-in-target.md).

The first test of a late attempt failed for a wrong reason: it delayed the link to the target's leader, and the router passed the call on
through another replica, in time.

## A move without a body

A batch stops at a body that cannot be read, since a later number would shut it out. With no copy left, that blocked every later dead
letter of the queue, and every purge, for ever. The difficulty is that an earlier attempt may have had the body, and lost only its reply.

| Option | Verdict |
|---|---|
| Pass it over | If the body returns, the target calls it a duplicate, and it is lost. |
| Give it a new number | Delivered twice if the first attempt had arrived. |
| A command that skips a number at the target | Needs no clock. But its own retry cannot tell *skipped* from *taken* without more stored state, and a batch would be refused in the middle. |
| **Ask the target for its highest number** | Chosen. If that covers the move, it is finished. If it does not after 15 s of the target's log time, the message goes back. |

The question is a write, since a barrier does not wait for uncommitted entries. The 15 s are the most that a shard accepts for any
deadline: exactly-once should not rest on the tighter figure. A message that has come back is read before it is moved again, so it holds
up the others once. A redrive task still makes no progress past an unreadable message until it is cancelled or the message is gone.

## Details that were not obvious

- **A deleted target** sends the message back, and the next receive would move it again, for ever. The
  record now names the subject that refused it.
- **The receive that starts a move** has nothing to return, and its caller often looks in the dead-letter
  queue next. So it stays up to a second for the move. In a FIFO queue that also lets it return the
  group's next message.
- **A redrive task has no cursor.** It takes visible messages as a receive would, and its count is written
  in the same turn as the moves. The count is for display and for the stopping point. The two
  [win or lose together](bugs/fifo-redrive-overtook.md).
- **Retention starts again** for a dead letter. SQS counts from the first send on standard queues. Ours
  expires a prefix of the stream, and moved messages do not arrive in the order of their sends. We err
  on the side of keeping them.

## A bug that the fault harness found

A message's ID is made from where it was first sent, and a dead letter carries that in its body. Listings
read no bodies, so they showed a dead letter under a second ID, and the history checker reported one
message missing and a stranger present. Documenting two IDs was the cheap way out, but a sender who
knows an ID should find its message. A listing now reads the bodies of dead letters alone. A read by ID
goes through the tags, which carry 12 bits of hash of the ID, so it opens about one body in 4,096. An
index by ID would be faster on a deep queue, at the cost of another write and its cleanup for each move.

## A redrive and a message that cannot be read

A task needs each body, which names the source. It stopped its batch at an unreadable one, and picked the same message again for ever. Failing at once would let one lost body,
or one peer's restart, keep every later dead letter where it is. Passing over it silently would report `COMPLETED` with a message left. So the task keeps such messages reserved, moves
the others, tries them again fifteen times a second apart, and then fails with a reason. It sets one aside in each step of 50 ms, so thousands of lost bodies take long, though a cancellation still works.
