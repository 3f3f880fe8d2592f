package com.tidewell.tideq.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Records whose bytes lie in pooled memory.
 *
 * @param records in the order asked for; null for one that fails its checksum or has been freed
 * @param giveBack ends their use. Run it at most once; without it the memory is merely collected.
 */
public record LentRecords(List<@Nullable LogRecord> records, Runnable giveBack) {}
