# Torn tail versus damage

**Decision.** A bad batch is damage if anything shows that it was synced, and otherwise a torn tail. Only one batch is ever unsynced.

## The problem

After a power cut, the last write may be in any state, and nobody was promised it. After a bit flip,
an acknowledged write is gone, and the replica must not vote as if it remembered. Both look like a
bad checksum. To call every one damage would close a cluster after a common power cut. To call none
loses data, as Jepsen showed for NATS (nats-server #7549).

## The rule

Only one batch is ever unsynced, and each header says where the previous batch ended. A bad batch is
damage if anything shows that it was synced: a later header, the checkpoint, or a file shorter than
its first header says. Otherwise it is a torn tail.

That leaves the very last batch, and a last segment that was deleted whole. There storage reports
the lower synced address, and a peer that saw a higher one makes the node suspect. Within seconds of
the last write a checkpoint covers it, and the only batch in doubt is that checkpoint's own note.

## Choices

These were reasoned about; only the chosen side was built.

- **Never write over a torn tail.** Each run starts a new segment, whose first header names the end
  that recovery found. To reuse the old file we would have to erase its rest first, or a leftover
  sector could join a later batch at the same address.
- **The same link bridges damage.** Recovery replays up to the bad batch, and the new segment links
  to that point. The newest link wins. Nothing is truncated or moved, so there is no repair step for
  a second crash to interrupt, and records past the hole that a checkpoint retains can still be read.
- **No replay past a hole.** A missing record might be the one that truncated a Raft log.
- **Checksums include the address and a random log ID.** Recycled files are full of valid old
  records, and a message body can hold anything, a well-formed header too.
- **Recovery syncs what it read.** After a plain kill the last batch may be in the page cache alone.
  A node that answered from it and then lost power would have forgotten a promise.
- **Lost pages take the log with them** into `damaged/`. Bodies without their index are of no use to
  the node, but we delete nothing because metadata is missing. At first nothing ever deleted them, so a
  node over half full could not rebuild. They now [give way to the refill](full-disks.md#the-old-log-of-a-damaged-node).
- **A copy is told by the inode number and birth time** of `identity`. The number alone is not
  enough, since a file system reuses it. The device number is left out, since it can change at boot.

## How we know

`RecoveryFuzzTest` flips, zeroes, overwrites, transplants, truncates and deletes. It demands that
replay is a prefix of what was written, that no read is wrong, that any loss lowers the synced
address, and that the node works afterwards. Jazzer ran 142,795 inputs in two minutes and found
nothing. Those harms do not repair checksums, so forged headers are not covered. `LocalDiskTest`
harms each of RocksDB's files, and demands `DAMAGED` or intact data.

## What `inspect --scan` got wrong

It printed the condition that a start would find, and a start reads nothing below the checkpoint. So it said `SOUND` beside "has a bad batch" whenever a
checkpoint had passed the damage. Its test killed the node at once, and failed only on a machine slow enough for that checkpoint to come first.
The condition is now `DAMAGED` beside any problem, and the test also stops the node in order, which always takes a checkpoint.

Reading it for that found two more faults. It took the last batch of *every* segment for one that may be torn, and did not see that batch at all if its header
was gone. `LogScan` now uses what recovery does: a later header, the next segment's link, or the end of the log. Only a segment whose successor has been freed has no
such witness for its last batch. The scrub and `shard verify` read its live bodies. Recovery itself had neither fault.

## A bug that the tests missed

The directory lock did not hold. To learn whether the file system keeps birth times, we set the time
of the lock file after locking it. The JDK opens and closes a file to do that, and any close releases
a POSIX lock. The test passed because it tried twice within one process. A trial with two processes
got as far as RocksDB's own lock. The probe now comes first, and the test starts a real process.
