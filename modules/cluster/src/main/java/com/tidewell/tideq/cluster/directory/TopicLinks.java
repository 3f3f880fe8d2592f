package com.tidewell.tideq.cluster.directory;

import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.topic.QueueLink;
import com.tidewell.tideq.api.topic.Topics;
import com.tidewell.tideq.cluster.catalog.QueueEntry;
import com.tidewell.tideq.cluster.catalog.QueueName;
import com.tidewell.tideq.cluster.catalog.Table;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which topics have a {@link QueueLink} to which queue, and which of those links are out of date.
 * Any thread may read it.
 */
final class TopicLinks {
  private static final QueueName FIRST = new QueueName(0, "");

  private record Link(QueueName queue, QueueName topic) {}

  private final Table<QueueName, QueueEntry> entries;
  private final NavigableSet<Link> links =
      new ConcurrentSkipListSet<>(Comparator.comparing(Link::queue).thenComparing(Link::topic));
  private final Set<QueueName> misdirected = new ConcurrentSkipListSet<>();

  TopicLinks(Table<QueueName, QueueEntry> entries) {
    this.entries = entries;
  }

  Set<QueueName> misdirected() {
    return misdirected;
  }

  List<QueueName> topicsOf(QueueName queue) {
    return topicsAfter(queue, FIRST).toList();
  }

  /** The topics from that one on which deliver to any of the account's queues. */
  Stream<Queue> topicsOf(long account, QueueName first) {
    return topicsAfter(anyQueueOf(account), first).flatMap(name -> Stream.ofNullable(live(name)));
  }

  /** The topic as it should be, or null if it is right, or is no topic. */
  @Nullable Queue redirected(QueueName name) {
    var topic = Topics.isTopic(name.name()) ? live(name) : null;
    if (topic == null) return null;
    var mended =
        QueueLink.in(topic.settings()).stream()
            .filter(this::isOutdated)
            .map(this::current)
            .toList();
    if (mended.isEmpty()) return null;
    var settings = topic.settings().with(draft -> mended.forEach(link -> link.putInto(draft)));
    return topic.withSettings(settings, topic.modifiedSeconds());
  }

  void changed(QueueName name, @Nullable QueueEntry before, @Nullable QueueEntry after) {
    if (!Topics.isTopic(name.name())) {
      for (var topic : topicsOf(name)) {
        if (misdirected.contains(topic) || hasOutdatedLink(topic, name)) judge(topic);
      }
      return;
    }
    var former = linksOf(name, before);
    for (var link : linksOf(name, after)) {
      if (!former.remove(link)) links.add(link);
    }
    former.forEach(links::remove);
    judge(name);
  }

  private Stream<QueueName> topicsAfter(QueueName queue, QueueName first) {
    return links.tailSet(new Link(queue, first)).stream()
        .takeWhile(link -> link.queue.equals(queue))
        .map(Link::topic);
  }

  private void judge(QueueName topic) {
    if (redirected(topic) == null) misdirected.remove(topic);
    else misdirected.add(topic);
  }

  private boolean hasOutdatedLink(QueueName topicName, QueueName queue) {
    var topic = live(topicName);
    var link =
        topic == null ? null : QueueLink.find(topic.settings(), queue.account(), queue.name());
    return link != null && isOutdated(link);
  }

  private boolean isOutdated(QueueLink link) {
    return !link.actsAs(current(link));
  }

  private QueueLink current(QueueLink link) {
    var queue = live(new QueueName(link.account(), link.name()));
    return queue == null ? link.broken() : QueueLink.to(queue);
  }

  private @Nullable Queue live(QueueName name) {
    var entry = entries.get(name);
    return entry == null || entry.phase() == QueueEntry.Phase.DELETING ? null : entry.queue();
  }

  private static Set<Link> linksOf(QueueName topic, @Nullable QueueEntry entry) {
    var all = new LinkedHashSet<Link>();
    if (entry == null) return all;
    for (var link : QueueLink.in(entry.queue().settings())) {
      all.add(new Link(new QueueName(link.account(), link.name()), topic));
      all.add(new Link(anyQueueOf(link.account()), topic));
    }
    return all;
  }

  private static QueueName anyQueueOf(long account) {
    return new QueueName(account, "");
  }
}
