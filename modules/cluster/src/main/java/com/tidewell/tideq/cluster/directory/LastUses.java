package com.tidewell.tideq.cluster.directory;

import com.google.common.collect.Maps;
import com.tidewell.tideq.api.LastUse;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.PeriodicTask;
import com.tidewell.tideq.cluster.catalog.Tables;
import com.tidewell.tideq.cluster.rpc.Job;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Writes down when keys were used, from one loop. No call waits for that. A use that is not written
 * is dropped, since a key that is in use is noted again.
 */
final class LastUses {
  private static final long GATHER_MILLIS = 1_000;
  private static final int MOST_PER_WRITE = 4_096;

  private final Loop loop;
  private final Catalog catalog;
  private final Tables tables;
  private SortedMap<String, LastUse> gathered = new TreeMap<>();

  LastUses(Loop loop, Catalog catalog) {
    this.loop = loop;
    this.catalog = catalog;
    tables = catalog.tables();
  }

  void note(String keyId, LastUse use) {
    if (!isNews(keyId, use) || gathered.size() == MOST_PER_WRITE) return;
    if (gathered.isEmpty()) loop.schedule(GATHER_MILLIS, this::writeGathered);
    gathered.put(keyId, use);
  }

  /** The removals of the rows whose keys have gone. */
  static Stream<PeriodicTask.Task<Boolean>> leftovers(Catalog catalog, TenantIndex index) {
    var tables = catalog.tables();
    return index.usedAndGone().stream()
        .map(id ->
            new PeriodicTask.Task<>(
                id,
                true,
                job ->
                    catalog.write(
                        job,
                        catalog.revision(),
                        List.of(tables.lastUses.remove(id)),
                        _ -> job.succeed(true))));
  }

  private void writeGathered() {
    var uses = gathered;
    gathered = new TreeMap<>();
    write(Job.detached(loop), uses);
  }

  private void write(Job<Boolean> job, SortedMap<String, LastUse> uses) {
    long asOf = catalog.revision();
    var edits =
        tables.lastUses.putAll(
            Maps.filterEntries(uses, use -> isNews(use.getKey(), use.getValue())));
    if (edits.isEmpty()) job.succeed(true);
    else catalog.write(job, asOf, edits, _ -> write(job, uses));
  }

  private boolean isNews(String keyId, LastUse use) {
    var last = tables.lastUses.get(keyId);
    return tables.keys.get(keyId) != null
        && (last == null || Math.abs(use.seconds() - last.seconds()) >= LastUse.STEP_SECONDS);
  }
}
