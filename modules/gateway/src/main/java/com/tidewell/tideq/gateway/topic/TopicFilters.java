package com.tidewell.tideq.gateway.topic;

import com.tidewell.tideq.gateway.filter.FieldPaths;
import com.tidewell.tideq.gateway.filter.Filter;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the filters of one version of a topic share. Any thread may use it once all are added. */
final class TopicFilters {
  /** Its author is the account that made the subscription, and alone can change it. */
  record Entry(Filter filter, boolean isOnBodies, long author) {}

  final long topicOwner;
  final FieldPaths inBodies = FieldPaths.inBodies();
  final FieldPaths inAttributes = FieldPaths.inAttributes();

  private final Set<Long> guests = new HashSet<>();

  TopicFilters(long topicOwner) {
    this.topicOwner = topicOwner;
  }

  /** Null if it has no filter. */
  @Nullable Entry add(Subscription subscription) {
    var policy = subscription.filterPolicy();
    if (policy == null) return null;
    if (subscription.owner() != topicOwner) guests.add(subscription.owner());
    boolean isOnBodies = subscription.filtersBodies();
    var filter = Filter.of(policy, isOnBodies ? inBodies : inAttributes);
    return new Entry(filter, isOnBodies, subscription.owner());
  }

  /** How many other accounts have filters on the topic. */
  int guests() {
    return guests.size();
  }
}
