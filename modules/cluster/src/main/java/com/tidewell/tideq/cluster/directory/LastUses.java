package com.tidewell.tideq.cluster.directory;

import com.tidewell.tideq.api.LastUse;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.PeriodicTask;
import com.tidewell.tideq.cluster.catalog.Tables;
import com.tidewell.tideq.cluster.rpc.Job;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Writes down when keys were used, from one loop. No call waits for that. A use is kept until it is
 * written, since a nightly job's key is not used again for a day.
 */
final class LastUses {
  private static final long GATHER_MILLIS = 1_000;
  private static final int MOST_PER_WRITE = 4_096;

  private final Loop loop;
  private final Catalog catalog;
  private final Tables tables;
  private final SortedMap<String, LastUse> gathered = new TreeMap<>();
  private boolean isWriteDue;

  LastUses(Loop loop, Catalog catalog) {
    this.loop = loop;
    this.catalog = catalog;
    tables = catalog.tables();
  }

  void note(String keyId, LastUse use) {
    if (!isNews(keyId, use) || gathered.size() == MOST_PER_WRITE) return;
    gathered.put(keyId, use);
    writeSoon();
  }

  /** Succeeds once the catalog has all that was noted. */
  CompletableFuture<?> writeNow() {
    return Job.<Boolean>start(loop, this::write);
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

  private void writeSoon() {
    if (isWriteDue || gathered.isEmpty()) return;
    isWriteDue = true;
    loop.schedule(
        GATHER_MILLIS,
        () -> {
          Job<Boolean> job = Job.detached(loop);
          job.whenOver(() -> {
            isWriteDue = false;
            writeSoon();
          });
          write(job);
        });
  }

  private void write(Job<Boolean> job) {
    long asOf = catalog.revision();
    gathered.entrySet().removeIf(use -> !isNews(use.getKey(), use.getValue()));
    if (gathered.isEmpty()) job.succeed(true);
    else
      catalog.write(
          job,
          asOf,
          tables.lastUses.putAll(gathered),
          revision -> {
            if (revision == 0) write(job);
            else job.succeed(true);
          });
  }

  /** A use that has waited replaces no later one, unless a wrong clock dated that. */
  private boolean isNews(String keyId, LastUse use) {
    var last = tables.lastUses.get(keyId);
    return tables.keys.get(keyId) != null
        && (last == null
            || use.seconds() - last.seconds() >= LastUse.STEP_SECONDS
            || last.seconds() - loop.wallMillis() / 1000 >= LastUse.STEP_SECONDS);
  }
}
