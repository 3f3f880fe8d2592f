package com.tidewell.tideq.cluster.control;

import com.tidewell.tideq.api.SavedQueue;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.Tables;
import com.tidewell.tideq.cluster.rpc.Job;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Where operators and a node's backup meet. To the cluster, the setting is only bytes. */
public final class BackupDesk {
  /**
   * How the backup stands, as far as this node has heard.
   *
   * @param ageSeconds that of the newest cut, or with none that of the backup's start
   * @param problem why the last attempt at a cut failed, or empty
   */
  public record Standing(boolean hasCut, long ageSeconds, String problem) {}

  /** Ends the job, on the job's own loop. Any thread may call it. */
  @FunctionalInterface
  public interface QueueSource {
    void read(Job<SavedQueue.Page> job, SavedQueue queue, Bytes token);
  }

  private final Catalog catalog;
  private volatile @Nullable QueueSource queues;
  private volatile Supplier<@Nullable Standing> source = () -> null;

  public BackupDesk(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Any thread may ask the source. */
  public void hearFrom(Supplier<@Nullable Standing> source) {
    this.source = source;
  }

  /** With null, no backup is set. */
  public void readQueuesFrom(@Nullable QueueSource source) {
    queues = source;
  }

  void read(Job<SavedQueue.Page> job, SavedQueue queue, Bytes token) {
    var reader = queues;
    if (reader == null)
      job.reject(
          "Messages are not backed up. An operator turns that on with 'tideq backup start'.");
    else
      reader.read(
          job, queue.ofCreation(catalog.tables().tenants.revisionOf(queue.tenant())), token);
  }

  /** Null while no backup is set. Safe for any thread. */
  public @Nullable Standing standing() {
    return source.get();
  }

  void read(Job<Bytes> job) {
    catalog.sync(job, () -> job.succeed(setting()));
  }

  void replace(Job<Boolean> job, Bytes seen, Bytes next) {
    catalog.sync(
        job,
        () -> {
          long asOf = catalog.revision();
          var edit = catalog.tables().backup.put(Tables.BACKUP_KEY, next);
          if (setting().equals(next)) job.succeed(true);
          else if (!setting().equals(seen)) job.reject("The backup has been changed meanwhile.");
          else catalog.write(job, asOf, List.of(edit), _ -> replace(job, seen, next));
        });
  }

  private Bytes setting() {
    return Objects.requireNonNullElse(catalog.tables().backup.get(Tables.BACKUP_KEY), Bytes.EMPTY);
  }
}
