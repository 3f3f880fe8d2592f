# Two checks passed over damage in cold files

**Fixed.** Neither gave a wrong body, since every read checks its frame and the index's checksum. Each let a bad copy count as a good one.

**Found by** reading, in an independent test of the shorter cold frames.

## `shard verify` and the scrub read from memory

One body just ahead of a queue's workers was damaged on each of three real nodes. `shard verify` found it on the two followers, and gave the leader 0 bad of 11,900.

**Cause.** A check reads a record from memory only if the log has not synced it yet, which it tells by the address. Every cold address lies above the log's, so every cold body passed for unsynced, and came from the read-ahead cache if it was there. On a quiet node a block stays in that cache until the next restart.

**Fix.** A check reads a cold body from its file, which is written before anything names it.

## `inspect --scan` took zeros for padding

A cold file is padded with zeros up to a block after each sync. The scan allowed any amount, so it passed a file that was all zeros, or zeros from some record on.

**Fix.** Padding only completes a block, so none lies at a multiple of 4 KiB.

**Tests.** In `ColdFilesTest`, `copyThatWasReadAheadDoesNotHideDamageOnTheDisk` and `scanDoesNotTakeAFileOfZerosForPadding`. Both failed before.
