# Snapshots are pulled into a spare table

**Decision.** A follower pulls a snapshot into a spare table, at its own pace, and then flips the tables. Bodies now come from [two donors](two-donors.md).

## The problem
A group's pages can be hundreds of megabytes, and its bodies far more. A node that returns may need
snapshots of all its groups at once, from many leaders, under full load. A crash at any step must
leave either the old state or the new.

## Options
These were reasoned about, not measured.

| Option | Verdict |
|---|---|
| Ship RocksDB files | They mix all groups, hold node-local addresses, and cannot run in the simulator. |
| The leader pushes chunks | No leader knows how many others are pushing to the same node. |
| Overwrite the live pages | A crash midway leaves neither state, and the replica has to become suspect. |
| **The follower pulls into a second table** | Chosen. It sets the pace and the number at a time. Installing is one bit in the next checkpoint. |

The cursor is saved in the same checkpoint as the pages that have come, so resuming after a power
cut needed no further mechanism. The leader freezes at the first pull and not at its offer, so a
follower that waits for its turn does not get a stale snapshot.

## Avoiding snapshots
The window of entries is cut at what every member holds. A healthy group then keeps next to nothing
on the heap and pins no log, and the window grows only while someone lags. Followers keep it too, so
it survives a failover.

Two mistakes were found by reading, before any test met them:

- "Every member" left out the leader. One whose disk stalled committed through its followers, let
  them cut their windows, died, and needed a snapshot for a few entries. It has a story test now.
- The window was first bounded by a span of log addresses. Addresses have gaps, so it now sums the
  lengths of its records.

## Known limits
- A snapshot pins the window only within bounds: see [catching-up-under-load.md](catching-up-under-load.md).
- A restart shortens a replica's window to its last checkpoint. If all up-to-date replicas restart
  while one is down, that one needs a snapshot.
