package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.storage.Storage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** The catalog as the pages of a backup have it, for the nodes that are restored from it. */
public final class CatalogImage {
  private final Tables tables = new Tables();
  private final SortedMap<Bytes, Bytes> pages;
  private final List<CatalogEntry> entries = new ArrayList<>();
  private final long revision;

  /**
   * The backup's own setting is left out, since its chain is the lost site's. So are grace periods,
   * since a removal may have been called off after the cut.
   */
  public CatalogImage(SortedMap<Bytes, Bytes> saved) {
    pages = new TreeMap<>(saved);
    pages.keySet().removeIf(key -> tables.backup.holdsKey(key) || tables.graces.holdsKey(key));
    var position = pages.get(CatalogMachine.POSITION_KEY);
    revision = new Decoder(Invariant.present(position, "the catalog's revision")).number();
    pages.forEach((key, value) -> {
      if (key.equals(CatalogMachine.POSITION_KEY)) return;
      var entry = CatalogEntry.decode(new Decoder(value));
      if (!entry.isRemoval()) entries.add(entry);
    });
    entries.forEach(tables::show);
  }

  /** With those keys, roles and suspensions in place of its own. */
  public CatalogImage with(LaterAccess access) {
    var changed = new TreeMap<>(pages);
    changed.keySet().removeIf(key -> tables.keys.holdsKey(key) || tables.adminKeys.holdsKey(key));
    var edits = access.edits();
    for (var edit : edits) {
      var page = pages.get(edit.key());
      boolean isSame =
          page != null && CatalogEntry.decode(new Decoder(page)).value().equals(edit.value());
      changed.put(
          edit.key(),
          isSame ? page : new CatalogEntry(edit.key(), revision, edit.value()).toBytes());
    }
    return new CatalogImage(changed);
  }

  /** The key of that queue's page. */
  public static Bytes keyOf(QueueName queue) {
    return new Tables().queues.remove(queue).key();
  }

  public static Bytes keyOfTenant(String name) {
    return new Tables().tenants.remove(name).key();
  }

  public static Bytes keyOfAccessKey(String id) {
    return new Tables().keys.remove(id).key();
  }

  /** With only the rows of those pages. */
  public static Tables tablesOf(Collection<Bytes> pages) {
    var tables = new Tables();
    for (var page : pages) {
      var entry = CatalogEntry.decode(new Decoder(page));
      if (!entry.isRemoval()) tables.show(entry);
    }
    return tables;
  }

  /** For a replica of the catalog. */
  public SortedMap<Bytes, Bytes> pages() {
    return Collections.unmodifiableSortedMap(pages);
  }

  public Tables tables() {
    return tables;
  }

  /** Gives a node its copy. With none it would go by the first placement, and found groups anew. */
  public void writeCopy(Storage storage, Loop loop, Runnable durable) {
    CatalogCopy.seed(storage.attach(CatalogCopy.GROUP, loop), entries, revision, durable);
  }
}
