package com.tidewell.tideq.cluster.hosting;

import com.tidewell.tideq.api.Owner;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.topic.Addressee;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.QueueEntry;
import com.tidewell.tideq.cluster.catalog.QueueName;
import com.tidewell.tideq.cluster.directory.QueueIndex;
import com.tidewell.tideq.cluster.rpc.Job;
import com.tidewell.tideq.queue.topic.Subscribers;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers a shard's topics from the catalog, on the shard's loop. */
record CatalogSubscribers(
    Loop loop, Catalog catalog, QueueIndex index, BiPredicate<Owner, Queue> admitsTopic)
    implements Subscribers {
  private static final long ASKING_MILLIS = 2_000;

  @Override
  public boolean areKnownAsOf(long version) {
    return catalog.revision() >= version;
  }

  @Override
  public long nameHashOf(Part part) {
    var queue = index.withSubject(part.subject());
    var entry = queue == null ? null : catalog.tables().queues.get(QueueName.of(queue));
    return entry == null ? 0 : nameHashOf(entry);
  }

  private static long nameHashOf(QueueEntry entry) {
    return entry.phase() == QueueEntry.Phase.DELETING
        ? 0
        : Addressee.hashOf(entry.queue().account(), entry.queue().name());
  }

  @Override
  public void findSuccessor(
      Owner topic, Part deleted, long account, long nameHash, Consumer<@Nullable Part> done) {
    var _ =
        Job.<Part>start(
                loop,
                ASKING_MILLIS,
                job ->
                    catalog.sync(
                        job, () -> job.succeed(successor(topic, deleted, account, nameHash))))
            .whenComplete((found, _) -> loop.execute(() -> done.accept(found)));
  }

  private Part successor(Owner topic, Part deleted, long account, long nameHash) {
    return catalog.tables().queues.sorted().tailMap(new QueueName(account, "")).values().stream()
        .takeWhile(entry -> entry.queue().account() == account)
        .filter(entry -> entry.isNewerThan(deleted) && nameHashOf(entry) == nameHash)
        .findFirst()
        .map(QueueEntry::queue)
        .filter(queue -> !queue.parts().contains(deleted) && admitsTopic.test(topic, queue))
        .map(queue -> queue.parts().getFirst())
        .orElse(Part.NOWHERE);
  }
}
