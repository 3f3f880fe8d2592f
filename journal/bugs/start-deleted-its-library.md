# A start deleted its own copy of RocksDB's library

**Fixed.**

**Found by** the first run of the harness's `retention` scenario. A node whose wall clock was ten minutes ahead was killed, and exited at its next start: "cannot unpack RocksDB's native library".

**Cause.** A start removes the temporary folders that killed starts have left, if they are ten minutes old. It held the file system's dates against its own clock.
So it took its own new folder for a leftover, and also that of any other node that was starting on the machine. It takes a process whose clock is ahead of its
temporary folder's, as under `faketime` or on a network file system. In the test suite, one scenario's node could so have stopped another's.

**Fix.** The age is counted from the date of the start's own folder. No other code compares a file's date with a clock.

**Tests.** `RocksOptionsTest` and `retention` both failed before it. **Cost:** none.
