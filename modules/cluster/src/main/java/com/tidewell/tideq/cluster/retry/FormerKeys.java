package com.tidewell.tideq.cluster.retry;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.QueueEntry;
import com.tidewell.tideq.cluster.catalog.QueueName;
import com.tidewell.tideq.cluster.catalog.Table;
import com.tidewell.tideq.cluster.routing.Router;
import com.tidewell.tideq.stream.retry.DedupBudget;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Spares a node's calls nearly all look-ups at the former parts of widened queues, by a {@link
 * FilterCopy} for each. Any loop may ask.
 *
 * <p>Invariant: <b>a copy serves only routes with the parts for which it was made.</b> A further
 * widening moves keys that the part has taken since, so it needs a new one.
 */
public final class FormerKeys implements Table.Listener<QueueName, QueueEntry> {
  private record Widened(List<Part> parts, List<FilterCopy> copies) {}

  private final Loop home;
  private final Router router;
  private final DedupBudget budget;
  private final ClusterVersion version;

  /** By their last parts. */
  private final Map<Part, Widened> widened = new ConcurrentHashMap<>();

  public FormerKeys(Loop home, Router router, DedupBudget budget, ClusterVersion version) {
    this.home = home;
    this.router = router;
    this.budget = budget;
    this.version = version;
  }

  /** See {@link com.tidewell.tideq.api.Queues#mayRemember}. */
  public boolean mayInclude(Queue queue, int part, long key, long nowMillis) {
    var known = widened.get(queue.parts().getLast());
    return known == null
        || !known.parts.equals(queue.parts())
        || !version.atLeast(ClusterVersion.V10)
        || known.copies.get(part).mayHave(key, queue.version(), nowMillis);
  }

  @Override
  public void changed(QueueName name, @Nullable QueueEntry before, @Nullable QueueEntry after) {
    var old = widenedParts(before);
    var parts = widenedParts(after);
    if (old.equals(parts)) return;
    if (!old.isEmpty()) close(widened.remove(old.getLast()));
    if (parts.isEmpty()) return;
    var copies = parts.stream().map(part -> new FilterCopy(home, router, budget, part)).toList();
    close(widened.put(parts.getLast(), new Widened(parts, copies)));
  }

  private static List<Part> widenedParts(@Nullable QueueEntry entry) {
    return entry == null || entry.queue().formerWidths().isEmpty()
        ? List.of()
        : entry.queue().parts();
  }

  private static void close(@Nullable Widened ended) {
    if (ended != null) ended.copies.forEach(FilterCopy::close);
  }
}
