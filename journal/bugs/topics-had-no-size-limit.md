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

## The limit alone was not enough

Five topics at the limit fill the catalog of a 256 MB node. With 60 connections that changed, listed and published to them, two of three such nodes still ran out of memory.
Each change decodes two new versions of 4 MB, and a call that waits keeps its version alive. So a version now shares its unchanged documents with the last.

| Build, one run each | Nodes | Most live heap sampled, of 88 MB |
|---|---|--:|
| The limit alone | Two ended | |
| **Versions share their documents** | All stayed up | 63 MB |
| That, and a node sends one large write at a time | All stayed up | 69 MB |

The third showed no gain, and was dropped. In both, most of those changes got 503, and a quiet tenant's sends all succeeded.
What remains is that a change writes its whole entry, in copies that no budget counts. Many small nodes that all change full topics at once were not tried. A row for each subscription would end that, but is a new format.

## Cost

A larger topic from 0.3.0 takes no new subscription until it has shrunk. A node refuses a page of over a sixteenth of its heap, and says to raise `memoryMb`.

## Tests

`LargeEntryTest` and `LargeTopicTest`.
