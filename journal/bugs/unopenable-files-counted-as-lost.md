# Sound files that could not be opened counted as lost, and were given up

**Fixed** before any release had it. [An earlier fix](unopenable-file-stopped-its-node.md) caused it: 0.4.0 refuses to start beside such files. It does count a failed read as a loss.

**Found by** a tester (a model), on real nodes whose older log files had the wrong permissions at a start.

- After a `chmod` 80 s later, a queue's 1,500 orders all came, but 1,500 of 1,500 publishes that waited in a topic were gone.
- `status` told the operator of a lone node to replace the disk. The new replicas, with none of the bodies, passed for full copies, and the drain deleted the sound files.

**Cause.** A read gave null alike for a missing file, a bad checksum and an error. Every replica then said that it lacked the body, which made it lost. Much rests on that word: a full copy, `can-stop`, a backup's list of lost bodies, `delete-lost`, and [a topic's timer](topic-gave-up-by-a-timer.md).

**Fix.** A body is lost only once every copy is absent, or was read and is bad. Storage counts each group's reads that ended in an error, and a null proves nothing if that count rose meanwhile. A replica then tells its peers that it has a copy which it cannot read, and does not call its own gaps lost. A snapshot still goes on with a recorded gap, so that one bad sector keeps no replica out.

| Option | Why not |
|---|---|
| Answer as a busy replica does | That answer is for a whole batch. One bad sector would withhold its sound neighbours, and no snapshot would end. |
| A new status on the wire | It would protect only after `upgrade finalize`. `HERE` with no body says the same, and 0.4.0 reads it as lacking, as it did. |
| A mark on the file | Nothing says when to clear it: most reads of a file with a bad sector work. |

These were weighed, and not built.

**Test.** `FullCopyTest.filesThatGiveErrorsAreNotLost`, whose three cases failed without the fix. The tester's scripts, run once each, got all 1,500 messages on one node, on three, and after the drain, which now waits.

**Cost.** If the last copy of a body has a bad sector for good, its shard's moves and backups wait, and `delete-lost` finds nothing, until the operator deletes the file that the log names. Only failed reads are counted, and nothing was timed.

**Left.** Each failed open is logged: 27,618 lines on one node in that run. While a node of 0.4.0 is a replica, its failed reads still pass for proof.
