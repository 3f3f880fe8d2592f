# A topic could outgrow its nodes and its backups

**Fixed.** All of a topic's subscriptions are one entry of the catalog, and only their number and their filters were limited. Independent tests of limits and of backups gave each a document or two of 8 KiB.

| Size | How it showed |
|---|---|
| A few MB | Nodes of 256 MB ended with `OutOfMemoryError`. Each change decodes, logs and sends the entry whole. |
| Over 5.3 MB | `catalog backup` succeeded, but its page did not fit in a request. A restore rehearses every page first, so it restored nothing, for any tenant. |
| 15 MiB | Raft refused the command as too long, and after 10 s the client was told that no majority had answered. |

## Fix

- `QueueChanges.update` refuses a change that makes an entry grow past `QueueSettings.MAX_STORED_BYTES`, 2 MiB. A lower limit would break the manual's 2,000 subscriptions: with the longest names, dead-letter queues and filters they come near it, by arithmetic.
  A new entry is far smaller, unless it is restored, and a restore is not held to the limit.
- The command sends a page that is too long in pieces, which `PagePieces` joins. It cannot cut the page at its entries, since only a node can open it. Raising the limit on requests was rejected: a body is held before its signature is checked.
- A deletion writes the entry once more, with a note of the call. So Raft now takes 64 KiB more than it did, or an entry at the very edge could not be deleted.

## Cost

A larger topic from 0.3.0 takes no new subscription until it has shrunk. A node refuses a page of over a sixteenth of its heap, and says to raise `memoryMb`.

## Tests

`LargeEntryTest` and `LargeTopicTest`.
