package com.tidewell.tideq.api;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Saves and restores the catalog's tenants, keys and queues, from one loop.
 *
 * <p>A restore only adds what is missing, as if it were created anew. So it is safe on a cluster
 * that serves, and safe to repeat. A queue comes back empty, on subjects that were never used.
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

  /** The settings that a queue comes back with, and what to tell the operator of them. */
  record Screened(QueueSettings settings, String remark) {}

  /** The rules about a queue's documents, which only the gateway can read. */
  interface Screen {
    /** Whether whoever has that account could use a queue with those settings. */
    default boolean favours(QueueSettings settings, long account) {
      return false;
    }

    /**
     * Throws {@link RejectedException} if the queue cannot come back now.
     *
     * @param holders gives the tenant that has an account, or had it last
     */
    default Screened admit(Queue saved, LongFunction<Optional<Tenant>> holders) {
      return new Screened(saved.settings(), "");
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
