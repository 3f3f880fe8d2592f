package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.storage.Inspector;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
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

  /** The shards that each member was to hold as of the last checkpoint, the catalog among them. */
  public static Map<Integer, List<Integer>> shardsByMember(
      Inspector inspector, List<Member> founders, int shards, int cellSize) {
    var tables = new Tables();
    var _ = rows(inspector, tables.members, Integer.MAX_VALUE);
    var _ = rows(inspector, tables.placements, Integer.MAX_VALUE);
    var topology = new Topology(founders, List.of(), shards, cellSize, tables);
    return topology.members().stream()
        .collect(Collectors.toMap(Member::id, member -> topology.shardsOn(member.id())));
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
