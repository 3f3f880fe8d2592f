package com.tidewell.tideq.api;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Saves and restores the catalog's tenants, keys and queues, and which master keys are in use, from
 * one loop.
 *
 * <p>A restore only adds what is missing, as if it were created anew. So it is safe on a cluster
 * that serves, and safe to repeat. A repeat also adds grants that were left out, unless the queue
 * has been changed since. A queue comes back empty, on subjects that were never used.
 */
public interface Backups {
  /**
   * Where a page begins: after this tenant if the name is null, else after this queue.
   *
   * @param revision that of the copy which gave the page before. No older copy may give this one.
   */
  record Cursor(long revision, long account, @Nullable String queue) {
    public static final Cursor START = new Cursor(0, -1, null);
  }

  /**
   * A page, and where the next begins, if there is one.
   *
   * @param stale whether the first page had to be read without the word of the catalog's majority
   */
  record Saved(BackupPage page, @Nullable Cursor next, boolean stale) {}

  /** What became of one entry of a backup, or would. */
  enum Result {
    RESTORED,
    /** The cluster has it, and it was left as it is. */
    PRESENT,
    NOT_RESTORED
  }

  /**
   * What to tell the operator of one tenant or queue.
   *
   * @param queue empty for the tenant itself
   * @param remark empty if there is nothing to add
   */
  record Outcome(String tenant, String queue, Result result, String remark) {}

  /**
   * The settings that a queue comes back with, and what to tell the operator of them.
   *
   * @param partners the backup's tenants with which it is shared
   */
  record Screened(QueueSettings settings, String remark, List<Tenant> partners) {}

  /** The rules about a queue's documents, which only the gateway can read. */
  interface Screen {
    /** Whether whoever has that account could use a queue with those settings. */
    default boolean favours(QueueSettings settings, long account) {
      return false;
    }

    /**
     * Throws {@link RejectedException} if the queue cannot come back now.
     *
     * @param holders by account, the tenant that has it, or had it last
     */
    default Screened admit(Queue saved, Map<Long, Tenant> holders) {
      return new Screened(saved.settings(), "", List.of());
    }

    /**
     * The same, if an earlier restore gave it those settings and this one would share it with more.
     */
    default Optional<Screened> readmit(
        Queue saved, QueueSettings restored, Map<Long, Tenant> holders) {
      return Optional.empty();
    }
  }

  /** Tenants come before queues. It works from this node's copy if the catalog has no majority. */
  CompletableFuture<Saved> save(Cursor after);

  /**
   * Restore the pages in their order, {@linkplain BackupPage#inStage stage by stage}. A rehearsal
   * changes nothing.
   */
  CompletableFuture<List<Outcome>> restore(BackupPage page, boolean rehearsal, Screen screen);

  default CompletableFuture<List<Outcome>> restore(BackupPage page, boolean rehearsal) {
    return restore(page, rehearsal, new Screen() {});
  }
}
