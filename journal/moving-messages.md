# Moving messages between queues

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

Each target has its own lane, so a target that is down holds up no other. The record is pinned, so a
purge or expiry cannot take the body from under a move.

## Details that were not obvious

- **A deleted target** sends the message back, and the next receive would move it again, for ever. The
  record now names the subject that refused it.
- **The receive that starts a move** has nothing to return, and its caller often looks in the dead-letter
  queue next. So it stays up to a second for the move. In a FIFO queue that also lets it return the
  group's next message.
- **A redrive task has no cursor.** It takes visible messages as a receive would, and its count is written
  in the same turn as the moves. The count is for display and for the stopping point. It can be too high
  if a purge or a late delete wins a swap, and then the task stops that much early.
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
