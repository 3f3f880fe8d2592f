package com.tidewell.tideq.gateway.actions;

import com.tidewell.tideq.api.Scope;
import java.util.List;
import java.util.Map;

/** The operations of SNS that run on futures, with the guards that each needs. */
final class SnsActions {
  static final String SERVICE = "AmazonSNS";

  static final Map<String, Action> ALL =
      Map.ofEntries(
          Map.entry(
              "CreateTopic", Audit.ifItSets(List.of(Audit.POLICY), changing(TopicActions::create))),
          Map.entry("DeleteTopic", Audit.of(changing(TopicActions::delete))),
          Map.entry("GetTopicAttributes", TopicActions::getAttributes),
          Map.entry("SetTopicAttributes", Audit.of(changing(TopicActions::setAttribute))),
          Map.entry("AddPermission", Audit.of(changing(TopicActions::addPermission))),
          Map.entry("RemovePermission", Audit.of(changing(TopicActions::removePermission))),
          Map.entry("TagResource", changing(TopicActions::tag)),
          Map.entry("UntagResource", changing(TopicActions::untag)),
          Map.entry("ListTagsForResource", TopicActions::listTags),
          Map.entry("Subscribe", Audit.of(changing(SubscriptionActions::subscribe))),
          Map.entry("Unsubscribe", Audit.of(changing(SubscriptionActions::unsubscribe))),
          Map.entry("GetSubscriptionAttributes", SubscriptionActions::getAttributes),
          Map.entry(
              "SetSubscriptionAttributes", Audit.of(changing(SubscriptionActions::setAttribute))),
          Actions.listing(Map.entry("ListTopics", Guards.withCurrentKey(TopicListings::topics))),
          Actions.listing(
              Map.entry("ListSubscriptions", Guards.withCurrentKey(TopicListings::subscriptions))),
          Actions.listing(
              Map.entry("ListSubscriptionsByTopic", TopicListings::subscriptionsOfTopic)));

  private SnsActions() {}

  private static Action changing(Action action) {
    return Guards.needing(Scope.Right.MANAGE, Guards.inTime(Guards.withCurrentKey(action)));
  }
}
