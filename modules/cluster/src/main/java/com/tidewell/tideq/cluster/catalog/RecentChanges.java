package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.base.Bytes;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The last changes that the feed has brought, so that a copy can be lent while it changes. */
final class RecentChanges {
  private static final int OVERHEAD_BYTES = 96;

  private final long maxBytes;
  private final ArrayDeque<CatalogEntry> entries = new ArrayDeque<>();
  private long bytes;

  /** Every key that has changed after this revision is here. */
  private long floor;

  RecentChanges(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  void add(CatalogEntry entry) {
    entries.add(entry);
    bytes += entry.sizeBytes() + OVERHEAD_BYTES;
    while (bytes > maxBytes) {
      var oldest = entries.remove();
      bytes -= oldest.sizeBytes() + OVERHEAD_BYTES;
      floor = Math.max(floor, oldest.revision());
    }
  }

  /** The copy has reached that revision some other way, perhaps from a history that was lost. */
  void startAt(long revision) {
    entries.clear();
    bytes = 0;
    floor = revision;
  }

  /** The changes of the keys up to that one, oldest first, or null if some are forgotten. */
  @Nullable List<CatalogEntry> since(long revision, Bytes lastKey) {
    if (revision < floor) return null;
    return entries.stream()
        .filter(entry -> entry.revision() > revision && entry.key().compareTo(lastKey) <= 0)
        .toList();
  }
}
