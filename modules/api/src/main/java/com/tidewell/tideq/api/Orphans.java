package com.tidewell.tideq.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The queues that shards hold, and that a loss of the catalog has taken from it. They are set
 * aside: no client can reach them, and only their retention deletes their messages. Futures behave
 * as those of {@link Admin}.
 */
public interface Orphans {
  /** The name of the vital in which the catalog's leader says how many it has found. */
  String VITAL = "orphans";

  /**
   * One such queue.
   *
   * @param owner null if it is from before queues had IDs
   * @param tenant empty unless the owner's account has one
   */
  record Orphan(List<Part> parts, @Nullable Owner owner, String tenant, Rules rules) {
    /** What an operator calls it. */
    public String id() {
      return idOf(parts.getFirst());
    }

    public static String idOf(Part first) {
      return first.shard() + "-" + first.subject();
    }
  }

  /** The messages are null if a shard did not count them. */
  record Counted(Orphan orphan, @Nullable Long messages) {}

  /**
   * The first orphans.
   *
   * @param total of those that were found
   * @param silentShards those that did not answer, and may have more
   */
  record Listing(List<Counted> orphans, int total, List<Integer> silentShards) {}

  CompletableFuture<Listing> list();

  /**
   * Makes it a queue again, with its messages and its retention. Safe to repeat.
   *
   * @param tenant needed only if it has none
   * @param name null for the one that it had
   * @param defaults gives the settings of a new queue of that name
   */
  CompletableFuture<Queue> restore(
      String id,
      @Nullable String tenant,
      @Nullable String name,
      Function<String, QueueSettings> defaults);

  /** Destroys it, with its messages. */
  CompletableFuture<Boolean> delete(String id);
}
