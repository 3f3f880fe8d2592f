package com.tidewell.tideq.gateway.topic;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.tidewell.tideq.api.Directory;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.topic.Addressee;
import com.tidewell.tideq.api.topic.QueueLink;
import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.gateway.message.Payload;
import com.tidewell.tideq.gateway.policy.AccessRequest;
import com.tidewell.tideq.gateway.settings.Permission;
import com.tidewell.tideq.gateway.settings.Policy;
import com.tidewell.tideq.gateway.settings.QueueName;
import com.tidewell.tideq.gateway.wire.SqsError;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Who gets what is published under one version of a topic. Any thread may use it. */
public final class Audience {
  private static final int CACHED_BYTES = 16 << 20;
  private static final int LISTENER_BYTES = 320;
  private static final int BYTES_PER_FILTER_CHARACTER = 40;

  /** By the identity of the topic's entry, so that it goes with that version. */
  private static final Cache<Queue, Audience> KNOWN =
      CacheBuilder.newBuilder()
          .weakKeys()
          .concurrencyLevel(1)
          .maximumWeight(CACHED_BYTES)
          .<Queue, Audience>weigher((_, audience) -> audience.heapBytes)
          .build();

  private record Listener(
      Addressee addressee, boolean isFallback, TopicFilters.@Nullable Entry filter) {}

  /** By addressee. A queue's own subscription comes before any that only falls back on it. */
  private final List<Listener> listeners = new ArrayList<>();

  private final TopicFilters filters;
  private final long revision;
  private int heapBytes = LISTENER_BYTES;

  /** Whether it rests on a queue's policy that is newer than the topic's link says. */
  private boolean isProvisional;

  public static Audience of(Queue topic, Directory directory) {
    var audience = KNOWN.getIfPresent(topic);
    if (audience == null || (audience.isProvisional && audience.revision != directory.revision())) {
      audience = new Audience(topic, directory);
      KNOWN.put(topic, audience);
    }
    return audience;
  }

  /** A queue takes its own tenant's topics unless it denies them, and others if it allows them. */
  public static boolean isAdmitted(TopicName topic, Queue queue) {
    var request = AccessRequest.byTopic(topic.arn(""), Permission.SEND.action());
    return switch (Policy.of(queue.settings()).decide(request)) {
      case ALLOW -> true;
      case DENY -> false;
      case SILENT -> queue.account() == topic.account();
    };
  }

  private Audience(Queue topic, Directory directory) {
    revision = directory.revision();
    filters = new TopicFilters(topic.account());
    // Many subscriptions may share a dead-letter queue, whose policy is then judged once.
    var deadLetterLinks = new HashMap<QueueName, Optional<QueueLink>>();
    Subscriptions.in(topic.settings())
        .forEach(each -> {
          var own = openLink(topic, each.queue(), directory);
          var spare =
              Optional.ofNullable(each.deadLetterQueue())
                  .flatMap(name ->
                      deadLetterLinks.computeIfAbsent(
                          name, _ -> Optional.ofNullable(openLink(topic, name, directory))))
                  .orElse(null);
          var link = own != null ? own : spare;
          if (link == null) return;
          var addressee = Addressee.of(link, each.isRaw());
          listeners.add(
              new Listener(
                  own == null || spare == null
                      ? addressee
                      : addressee.withFallback(Addressee.of(spare, each.isRaw())),
                  own == null,
                  filters.add(each)));
          heapBytes += LISTENER_BYTES + BYTES_PER_FILTER_CHARACTER * each.filterLength();
        });
    listeners.sort(
        Comparator.comparing(Listener::addressee, Addressee.ORDER)
            .thenComparing(Listener::isFallback));
  }

  /** In order, and each queue once. Throws {@code FilterException} if that takes too long. */
  public List<Addressee> addresseesOf(Payload message, ClusterVersion version) {
    var addressees = new ArrayList<Addressee>();
    var filtered = new FilteredMessage(message, filters);
    for (var listener : listeners) {
      if (listener.filter != null && !filtered.passes(listener.filter)) continue;
      if (addressees.isEmpty() || !addressees.getLast().part().equals(listener.addressee.part()))
        addressees.add(listener.addressee);
    }
    for (int i = 0; i < addressees.size(); i++) {
      var fallback = addressees.get(i).fallback();
      if (fallback != null
          && (!version.atLeast(ClusterVersion.V8)
              || Collections.binarySearch(addressees, fallback, Addressee.ORDER) >= 0))
        addressees.set(i, addressees.get(i).withFallback(null));
    }
    return addressees;
  }

  /** Null unless there is such a queue, and it takes this topic's messages. */
  private @Nullable QueueLink openLink(Queue topic, @Nullable QueueName name, Directory directory) {
    var link = name == null ? null : QueueLink.find(topic.settings(), name.account(), name.name());
    if (link == null || link.isBroken()) return null;
    if (link.policyHash() == 0) return link.account() == topic.account() ? link : null;
    var queue = directory.queueOf(link.part().subject());
    if ((queue == null || queue.version() < link.version()) && revision < topic.version())
      throw SqsError.UNAVAILABLE.because(
          "This node is catching up with the catalog. Try again shortly.");
    isProvisional |= queue == null || !link.actsAs(QueueLink.to(queue));
    return queue != null && isAdmitted(TopicName.of(topic), queue) ? link : null;
  }
}
