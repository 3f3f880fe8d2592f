package com.tidewell.tideq.cluster.directory;

import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.topic.QueueLink;
import com.tidewell.tideq.api.topic.Topics;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.QueueEntry;
import com.tidewell.tideq.cluster.catalog.QueueName;
import com.tidewell.tideq.cluster.catalog.Table;
import com.tidewell.tideq.cluster.rpc.Job;
import com.tidewell.tideq.cluster.rpc.Lobby;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings {@link QueueLink}s into force, from one loop. A link is in force once it is current, and
 * its topic's shard refuses every route with an older one.
 *
 * <p>Of a queue's change and a topic's, the later write in the catalog answers for the link between
 * them. Whoever carries it through sees the earlier one, so no race leaves a link behind.
 */
final class LinkSteps {
  private final Catalog catalog;
  private final Table<QueueName, QueueEntry> queues;
  private final TopicLinks links;
  private final Routes routes;
  private final TopicMender mender;
  private final Lobby lobby;

  LinkSteps(Catalog catalog, QueueIndex index, Routes routes, TopicMender mender, Lobby lobby) {
    this.catalog = catalog;
    this.queues = catalog.tables().queues;
    this.links = index.topicLinks();
    this.routes = routes;
    this.mender = mender;
    this.lobby = lobby;
  }

  boolean existTo(QueueName queue) {
    return !links.topicsOf(queue).isEmpty();
  }

  /** Goes on once every topic's link to the name is in force. It needs no other topic's shard. */
  void awaitLinksTo(Job<?> job, QueueName queue, Runnable next) {
    var entry = queues.get(queue);
    catalog.awaitWholeCopy(
        job,
        entry == null ? 0 : entry.queue().version(),
        () ->
            ChangeSteps.forEach(
                job, links.topicsOf(queue), (topic, done) -> await(job, topic, queue, done), next));
  }

  private void await(Job<?> job, QueueName topic, QueueName queue, Runnable next) {
    var entry = queues.get(topic);
    Runnable again = () -> await(job, topic, queue, next);
    if (entry == null) {
      next.run();
      return;
    }
    switch (links.standing(entry, queue)) {
      case OUTDATED -> awaitRound(job, topic, _ -> again.run());
      case WRITTEN -> routes.enact(job, entry, next, again);
      case IN_FORCE -> next.run();
    }
  }

  /**
   * Goes on if the pending entry has missed no earlier change of a queue that it links to.
   * Otherwise it must never be a route, and is mended.
   *
   * @param mended gets a later version, which is carried through
   * @param again runs if it is another node that has written a later one
   */
  void checkLinksOf(
      Job<?> job, QueueEntry entry, Runnable next, Consumer<Queue> mended, Runnable again) {
    var name = QueueName.of(entry.queue());
    long version = entry.queue().version();
    if (entry.phase() != QueueEntry.Phase.CONFIGURING || !Topics.isTopic(name.name())) {
      next.run();
      return;
    }
    catalog.awaitWholeCopy(
        job,
        version,
        () -> {
          boolean hasMissed = links.mayHaveMissedAChange(name);
          var now = queues.get(name);
          if (now == null || now.queue().version() != version) again.run();
          else if (!hasMissed) next.run();
          else
            awaitRound(
                job,
                name,
                made -> {
                  if (made != null && made.version() >= version) mended.accept(made);
                  else again.run();
                });
        });
  }

  /**
   * Goes on once the queue's entry may be written. A change of its links that could not reach the
   * queue's topics is better not begun, since the queue's later changes would wait for it.
   */
  void prepare(Job<?> job, QueueName name, boolean keepsLinks, Runnable next) {
    var topics = keepsLinks ? List.<QueueName>of() : links.topicsOf(name);
    var parts =
        topics.stream()
            .flatMap(topic -> Stream.ofNullable(queues.get(topic)))
            .flatMap(topic -> topic.queue().parts().stream())
            .toList();
    awaitLinksTo(job, name, () -> routes.awaitShards(job, parts, next));
  }

  void awaitRound(Job<?> job, QueueName topic, Consumer<@Nullable Queue> next) {
    if (!lobby.admit(job)) return;
    mender.awaitRound(
        job,
        topic,
        made -> {
          if (made != null) lobby.answered();
          lobby.leave(job);
          next.accept(made);
        });
  }
}
