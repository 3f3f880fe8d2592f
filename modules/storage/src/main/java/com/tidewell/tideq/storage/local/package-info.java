/**
 * A {@code Disk} on real files, threads and RocksDB. Start reading at {@code LocalDisk}. Nothing
 * here decides what is written or when; that is all in the package above, where it is simulated.
 */
package com.tidewell.tideq.storage.local;
