# An epoch after every full stop

**Decision.** A leader that has met no other leader since its process started begins an epoch, whether or not its disk looks like a copy.
Serial numbers, state revisions and catalog revisions then skip to a number made from the time of day. Sequence numbers stay dense.

## The problem

A message ID was its subject and sequence number, a receipt added the claim's revision, and a subject was a catalog revision. All three are
counters, and a restore sets them back. On three real nodes, order A was sent and received after a cold copy was taken. The copy was put
back, and order B got A's ID. A's receipt then deleted B. Account IDs and keys are random, and were never affected.

## When to begin one

Only the last option was built. The others were reasoned about.

| Option | Why not |
|---|---|
| A command that the operator runs after a restore | It is forgotten on the worst day, and a moved cluster must start unaided. |
| When copies win an election, which suspicion already tells us | A snapshot of a volume keeps the files' identity, and so does renaming the original directory back. `epoch-only-after-a-copy` plants this. |
| In every term | Every failover would add a span to every busy subject's row. |
| When the leader has met no leader in this run | Needs no evidence from the disk. It costs a needless epoch at each full restart. |

The flag is never saved, since the backup would hold it. A follower sets it only once it has applied an entry of a running leader's term.
Hearing that leader is not enough: it may crash before its first entry, which holds the epoch, has spread.

## What to skip to

A count of restores fails when one copy is restored twice. A random number keeps IDs apart, but FIFO sequence numbers must rise, and so must the
revisions that number a dead letter's move. The time of day gives both: 2^20 numbers a millisecond for a shard, and 2^6 for the catalog, whose
revisions have only 48 bits in a subject. If the clock is behind the counter, the skip is random, over 2^44 and 2^30 numbers.

This is the one place where data depends on the wall clock. A wrong clock costs the order against the forgotten numbers. A repeat also needs two
ranges to overlap, which is likeliest for subjects, on machines whose clocks come back with the backup.

## Keeping the stored IDs

| Option | Why not |
|---|---|
| Close every subject and copy its messages, as after an accepted loss | Messages get new IDs, and every moved cluster would copy its backlog. |
| Let sequence numbers skip | Counts, index pages and retired runs all rest on their density. |
| A nonce in each payload | Listings and duplicate sends give IDs without reading the body. |
| A base for each span of a subject's sequence numbers | Built. It is three numbers in the subject's row for each epoch with live messages. |

The engine goes on counting in sequence numbers, and a reply gets its serial numbers as it leaves. Receipts keep the sequence number: their
revision is unique already, and a delete then needs no look-up on a stream replica that may lag. A receipt that the copy holds stays valid. It is the
only valid one for its message there, and a moved cluster needs it.

Revisions now take 9 bytes where they took 3 to 5. The cost of that was not measured.

## Wrong guesses

- The first version set its flag only when it applied an entry. A restarted replica of an idle group has applied them all during recovery, so a
  plain rolling restart began epochs. That was harmless, and a test found it.
- The catalog was to skip at once, like the state store. After an accepted loss it would then have looked newer than the copies that restore it.
  It skips at its next write.
- We wrote that right clocks at the restore put new numbers above the forgotten ones. Seed 419 of `a81ad59` showed otherwise: an earlier epoch had begun
  under a clock 4.8 days fast, so the backup's counter was ahead of every right clock, and two restores drew their skips at random. No rule can order
  them then. Adding a multiple of the time to the counter would, but only if the forgotten run had no second epoch. The numbers stayed distinct. The manual now
  states the condition, and the check demands the order whenever it holds.
- A reviewer feared that the catalog's leap of 2^32, which is 19 hours of its clock, meets the epoch of a later cold restore. It can, if that begins within the milliseconds that the forgotten writes span, and a subject is then used again.
  But IDs and receipts also hold numbers from the shard's own epochs, which do not leap, so none repeats. Nor can the leap fall short of a lost epoch: an accepted loss begins one itself, as a simulated case confirmed.

## Why 100,000 seeds missed it

The simulator's "moved cluster" copied the disks and started from the copies at once, so nothing was forgotten. A real restore breaks
`NOTHING_LOST` by design, so no fault under the history checker could be one. Restores now come after the history is checked, with a
check of their own that remembers what the cluster has forgotten.
