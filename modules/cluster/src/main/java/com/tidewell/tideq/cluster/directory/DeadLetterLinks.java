package com.tidewell.tideq.cluster.directory;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.cluster.catalog.QueueEntry;
import com.tidewell.tideq.cluster.catalog.QueueName;
import com.tidewell.tideq.cluster.catalog.Table;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;

/**
 * Which queues name which as their dead-letter queue, and which of them point at another subject
 * than that name has now. Any thread may read it.
 */
final class DeadLetterLinks {
  private record Link(QueueName target, String source) {}

  private final Table<QueueName, QueueEntry> queues;
  private final NavigableSet<Link> links =
      new ConcurrentSkipListSet<>(Comparator.comparing(Link::target).thenComparing(Link::source));
  private final Set<QueueName> misdirected = new ConcurrentSkipListSet<>();

  DeadLetterLinks(Table<QueueName, QueueEntry> queues) {
    this.queues = queues;
  }

  Set<QueueName> misdirected() {
    return misdirected;
  }

  List<QueueName> sourcesOf(QueueName target) {
    return links.tailSet(new Link(target, "")).stream()
        .takeWhile(link -> link.target().equals(target))
        .map(link -> new QueueName(target.account(), link.source()))
        .toList();
  }

  /** Judged afresh, since another thread may see a new target before {@link #changed} has. */
  List<QueueName> misdirectedTo(QueueName target) {
    return sourcesOf(target).stream().filter(source -> redirected(source) != null).toList();
  }

  @Nullable Queue targetOf(Queue source) {
    return live(new QueueName(source.account(), source.settings().deadLetterQueue()));
  }

  /** The source as it should be, or null if it is right, or if it or its target is gone. */
  @Nullable Queue redirected(QueueName name) {
    var source = live(name);
    if (source == null) return null;
    var settings = source.settings();
    var rule = settings.rules().deadLetter();
    var target = targetOf(source);
    if (rule == null || target == null || target.parts().contains(rule.target())) return null;
    var mended = new Rules.DeadLetter(target.parts().getFirst(), rule.maxReceiveCount());
    return source.withSettings(
        settings.withDeadLetter(target.name(), mended), source.modifiedSeconds());
  }

  void changed(QueueName name, @Nullable QueueEntry before, @Nullable QueueEntry after) {
    var oldLink = linkOf(before);
    var newLink = linkOf(after);
    if (newLink != null) links.add(newLink);
    if (oldLink != null && !oldLink.equals(newLink)) links.remove(oldLink);
    judge(name);
    if (!liveParts(before).equals(liveParts(after))) sourcesOf(name).forEach(this::judge);
  }

  private static List<Part> liveParts(@Nullable QueueEntry entry) {
    return entry == null || entry.phase() == QueueEntry.Phase.DELETING
        ? List.of()
        : entry.queue().parts();
  }

  private void judge(QueueName source) {
    if (redirected(source) == null) misdirected.remove(source);
    else misdirected.add(source);
  }

  private @Nullable Queue live(QueueName name) {
    var entry = queues.get(name);
    return entry == null || entry.phase() == QueueEntry.Phase.DELETING ? null : entry.queue();
  }

  private static @Nullable Link linkOf(@Nullable QueueEntry entry) {
    if (entry == null || entry.queue().settings().deadLetterQueue().isEmpty()) return null;
    var queue = entry.queue();
    return new Link(
        new QueueName(queue.account(), queue.settings().deadLetterQueue()), queue.name());
  }
}
