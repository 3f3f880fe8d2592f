# A transfer notes each message before it sends it

**Decision.** Import and export keep one progress file, with a note of each message under way: unsent, in doubt, or stored. A note turns to "in doubt", and is synced, before the send. A message in doubt is sent again only while the target must still know its dedup ID.

## The problem
An independent test of the two commands found five faults. Three had one cause: the only memory of what had been sent was the target's, which lasts 5 minutes, and "forgotten" read as "never sent".
[The first design](import-and-export.md) had turned a journal down, because it would put bodies on the operator's disk, and a batch in doubt would still need the window. The first reason was wrong: IDs and receipts are enough. The second is true, but only a journal can say *which* messages are in doubt.

## Choices
Only the chosen ones were built.

| Question | Chosen | Instead of |
|---|---|---|
| When is progress saved? | Before and after each batch, with one sync for all waiting workers | Every few seconds. That mends a prompt rerun, and a late one still doubles those seconds in silence. |
| Where, for a queue? | The user's state folder, under a hash of both ends | The working directory, where a rerun from elsewhere would miss it. With no writable home the command warns and keeps its notes in memory, so that scripts for 0.3.0 still run. |
| A doubt past the window? | Look for its dedup ID among a Tideq target's newest messages. Otherwise stop, name it, and take the answer in `--arrived`. | Sending what is not found: a worker may have finished it. There is no `--arrived all`, which would make loss the easy answer. |
| A target with no dedup IDs? | One attempt, unless it certainly did nothing | Retrying under a warning, as 0.3.0 did |
| A receive that was a message's last? | Renew the lease. After a kill, list the source before any receive, and move exhausted messages by ID. | Hiding them for hours, which blocks FIFO groups if nobody comes back. Or moving everything by ID, at three calls a message and with no lease against workers. |
| Is this the same file? | Every line that was sent is still there, in order, and no further down than a split of a refused line explains | A checksum of the whole chunk, which would forbid mending the refused line |

## A wrong guess
Noting each receive looked enough to find what a kill leaves to the dead-letter queue. But a kill can fall between a receive's commit and its answer, and then there is no note.
What saves those messages is that only the *next* receive moves them. So a rerun reads the listing first.

The notes were also [trusted too far](bugs/transfer-notes-trusted-too-far.md) at first.

## What cannot be told
- A confirmed message that has left a target queue was finished, or purged by someone who meant to start afresh. It is not sent again.
- A message in doubt that is not in the target was never stored, or was finished by a worker.
- A copied message that has left its source was deleted by the killed run, or by a worker. Tideq tells for 5 minutes, by whether it repeats the delete.
- Another service has no listing, so a last receive whose answer was lost shows only as one more dead letter.
- A progress file of 0.3.0 does not say whether its run was killed. Its next chunk is sent, as 0.3.0 would.
