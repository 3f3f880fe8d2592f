package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.storage.Inspector;
import org.jspecify.annotations.Nullable;

/** Reads the {@link CatalogCopy} of a node that has not started. */
public final class SavedCopy {
  private SavedCopy() {}

  /** Some tenant's key as of the last checkpoint, or null if there is none. */
  public static @Nullable TenantKey anyKey(Inspector inspector) {
    var tables = new Tables();
    inspector.scanSaved(
        CatalogCopy.GROUP,
        CatalogCopy.ENTRIES_TABLE,
        (_, value) -> {
          var entry = Entry.decode(new Decoder(value));
          if (tables.keys.holds(entry)) tables.keys.show(entry);
          return tables.keys.sorted().isEmpty();
        });
    return tables.keys.sorted().values().stream().findFirst().orElse(null);
  }
}
