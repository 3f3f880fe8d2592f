# After a flood of changes, a retry undid a newer one

**Fixed,** once the upgrade is finalized. Until then rows drop notes as before, since a node of 0.2.0 does so whatever the others do.

**Found by** a review of the manual, which had it among the limits. It was shown on simulated nodes, by choosing calls that fall into one row.

**Cause.** The catalog kept its notes of calls in 1,024 rows of 64, and those of creations in 2,048 rows of 16. A full row dropped a note of the account that had the most there.
The retry of that call was then a new call. It could bring back a grant or a deleted queue, or delete the name's next queue with its messages.

**Fix.** The write that finds 32 calls in its row moves them to a page that never changes. A look-up reads the row and the hashes of its pages.
Each note is charged 40 bytes of the catalog's budget for half an hour, and a tenant past its share gets 503.

## The table

Only the last of these was built. The figures are worked out, not measured.

| Option | Why not |
|---|---|
| Refuse new changes while a row is full | It would stop a cluster that creates 60,000 queues in half an hour. |
| Let a row remember the latest second that it has forgotten, and answer 503 to whatever may be that old | In such a bulk, the retries of throttled calls would fail too, and so would every call of a client with a slow clock. |
| An entry for each call | About 300 bytes of heap a note. Each expiry is a removal too, and a copy that is 10,000 removals behind must reload. |
| 65,536 fixed rows | Their entries alone take 16 MB, of a small node's 24. |
| Rows that split by hash | Equal calls with no ID share a hash, and cannot be split. Attempts on both sides of `finalize` would write different keys, and not conflict. |
| **The same rows, with overflow pages** | Chosen. Two attempts still write one key, nothing is migrated, and the log needs no new command. |

## The budget

- **The writer judges, not the log.** A 503 promises nothing, so it needs no fence against a late copy, as `OverLimit` does. A row takes one write at a time, so at most 3,072 notes are unseen.
- **Notes and queues share one budget.** A quarter on top of it would have spent the tenth of the heap that is kept free. A fixed quarter inside it would have cost every cluster a quarter of its queues.
- **Notes weigh 16 times in the fair share.** Unweighted, a lone flood would take 78%, and another tenant could make only 23,000 queues on default nodes. Now it stops at 38%, which is 1,700 calls a second for half an hour.
- **A sixteenth is theirs in any case,** or a catalog that is over its limit could not delete a queue. Operators are not held to the share of the tenant that they suspend.

**Cost.** A program that calls `CreateQueue` before every send is refused past that rate, or past 130 a second on the smallest nodes. That call needs its note: its late attempt would bring back a deleted queue.

## Expiry

Notes used to expire only in a client's call, whose signature had just vouched for the node's wall clock. The leader that removes pages has no such check, and one jump of its clock would have removed them all.
So it also counts, on its monotonic clock, from the newest note. After all nodes have been down, a tenant that was being refused may so wait out the rest of its half hour, unless anyone else makes a change.

## Measured

Three nodes and the client shared 14 cores, and the disk was shared with other work. One tenant called over 192 connections, with unique IDs. Old and new alternated.

| Load | Before | After |
|---|---|---|
| 60,000 creations | 17.4, 18.3, 16.4 s | 13.7, 14.5, 17.3 s |
| Then 30,000 queues made and deleted | 21.2, 15.4, 21.0 s | 16.8, 15.6, 17.3 s |
| The nodes' CPU for those | 77, 78, 94 s | 93, 90, 85 s |
| 100,000 queues made and deleted | 80, 158 s | 114, 94 s |
| The nodes' CPU for those | 315, 359 s | 339, 331 s |
| A deletion from before them, retried | Deleted the next queue, both times | Did nothing |

The differences are within the noise. 500,000 notes added 17.7 MB to a node's live heap, or 35 bytes each.

**Tests.** `RetriedChangeTest.aFloodOfChangesMakesNoRetriedDeleteANewOne` failed before. `FloodOfChangesTest` has the refusal, the neighbour, a restart, expiry, a jump of the clocks and the upgrade.
