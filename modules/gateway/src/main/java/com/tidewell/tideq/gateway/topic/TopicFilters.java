package com.tidewell.tideq.gateway.topic;

import com.tidewell.tideq.gateway.filter.FieldPaths;
import com.tidewell.tideq.gateway.filter.Filter;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the filters of one version of a topic share. Any thread may use it once all are added. */
final class TopicFilters {
  /** Its author is the account that made the subscription, and alone can change it. */
  record Entry(Filter filter, FieldPaths paths, boolean isOnBodies, long author) {}

  final long topicOwner;

  private final FieldPaths inBodies = FieldPaths.inBodies();
  private final FieldPaths inAttributes = FieldPaths.inAttributes();
  private final FieldPaths formerInBodies = FieldPaths.former(true);
  private final FieldPaths formerInAttributes = FieldPaths.former(false);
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
    var paths = isOnBodies ? inBodies : inAttributes;
    // With no other operator does version 8 pass less.
    if (subscription.hasFormerFilter() && policy.findValue("exists") != null)
      paths = isOnBodies ? formerInBodies : formerInAttributes;
    return new Entry(Filter.of(policy, paths), paths, isOnBodies, subscription.owner());
  }

  /** How many other accounts have filters on the topic. */
  int guests() {
    return guests.size();
  }
}
