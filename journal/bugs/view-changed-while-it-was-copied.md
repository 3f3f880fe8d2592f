# A node stopped while it noted keys' last uses

**Fixed.** No release has it.

**Found by** a run on real machines with 8 cores: "End size 101 is less than fixed size 103", in `Table.putAll` under `LastUses.write`.

**Cause.** The uses were filtered lazily by the catalog's table. A stream over that view counts it and then walks it, and between the two the home loop showed another node's write of the same keys. The simulator has one thread, so it cannot see this.

**Fix.** `putAll` walks once. `TableTest` fails without that, with the same message.

**The same kind,** found by reading every Guava view, every copy of a sorted map and every use of `Table.sorted`:

| Where | What could happen |
|---|---|
| `LaneBackups.restoreMasterKeys` | The same stop, or a write with no edits |
| `RestoredMasterKeys` | `TreeMap`'s constructor also counts and then walks, so it threw. |
| `BackupReader` | For that reason a backup could lack its last master key, if another alias came into use just then. |

None of those three was seen on a node. Streams over the concurrent maps themselves are safe, since they claim no size.
