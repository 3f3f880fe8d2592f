# Import and export

**Decision.** They are clients, with no part in the nodes. A message is stored, and only then deleted at its source. Its dedup ID is a hash of its ID there and its body.

What a transfer remembers has changed since: see [notes before sends](notes-before-sends.md).

## The problem
A shop that moved to Tideq had to write its own script for the old queue's backlog. One such script moved 2,000 messages and skipped one batch's delete. With the source's IDs as dedup IDs 2,000 arrived, and without them 2,010.

## Choices
Only the chosen ones were built.

| Question | Chosen | Instead of |
|---|---|---|
| Where does it run? | In the command | A task on the nodes, which would hold another service's keys and dial any address that a tenant names |
| Which client? | Our own, which gained a region and a session token. A test compares its signatures with the SDK's. | The AWS SDK in the package. It reads profiles and roles, which we do not. |
| What does a queue's transfer remember? | Nothing. What is left in the source is the state. | A journal of batches under way. It would put bodies on the operator's disk, and a batch in doubt would still need the target's window. |
| How long is a batch hidden? | 30 s, so a killed run's batches come again well inside the window | The queue's own timeout, which can be 12 hours. The price is that a resumed run takes 30 s at least. |
| How does a file's import resume? | From a note after each 2,000 lines, with their checksum | An offset alone, which would skip the start of a file that had been replaced |
| How many of a FIFO group share a batch? | One. Entries fail singly, and a later one would overtake. | Ten, at a tenth of the calls |

## A wrong guess
A line with no `MessageId` was first known by its number. But the natural remedy for a refused line is to take it out, which renames all behind it. Among equal bodies, one could then pass for a line that had been sent.
It is now known by its text, and its count among equal lines of its chunk.

## What was left
A file's import moved 6,000 messages a second, against 16,000 between queues. It parses on one thread, and waits for each chunk and its note before the next. We did not measure which of those costs more.
