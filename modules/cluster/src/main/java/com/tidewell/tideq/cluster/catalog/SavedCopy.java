package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.storage.Inspector;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Reads the {@link CatalogCopy} of a node that has not started. */
public final class SavedCopy {
  private SavedCopy() {}

  /** Some tenant's key as of the last checkpoint, or null if there is none. */
  public static @Nullable TenantKey anyKey(Inspector inspector) {
    return rows(inspector, new Tables().keys, 1).stream().findFirst().orElse(null);
  }

  /** The nodes that had joined, or had changed their role, as of the last checkpoint. */
  public static Collection<Member> changedMembers(Inspector inspector) {
    return rows(inspector, new Tables().members, Integer.MAX_VALUE);
  }

  private static <K extends Comparable<K>, V> Collection<V> rows(
      Inspector inspector, Table<K, V> table, int limit) {
    inspector.scanSaved(
        CatalogCopy.GROUP,
        CatalogCopy.ENTRIES_TABLE,
        (_, value) -> {
          var entry = Entry.decode(new Decoder(value));
          if (table.holds(entry)) table.show(entry);
          return table.sorted().size() < limit;
        });
    return table.sorted().values();
  }
}
