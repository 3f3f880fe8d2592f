package com.tidewell.tideq.gateway.actions.topic;

import static com.tidewell.tideq.gateway.actions.Guards.listing;
import static com.tidewell.tideq.gateway.actions.Operation.Audited.ALWAYS;
import static com.tidewell.tideq.gateway.actions.Operation.Audited.IF_IT_SETS_A_POLICY;
import static com.tidewell.tideq.gateway.actions.Operation.Audited.NEVER;
import static com.tidewell.tideq.gateway.actions.Operation.Effect.ADDS_ROWS;
import static com.tidewell.tideq.gateway.actions.Operation.Effect.CHANGES_ROUTES;
import static com.tidewell.tideq.gateway.actions.Operation.Effect.READS_CATALOG;
import static com.tidewell.tideq.gateway.actions.Operation.Effect.READS_QUEUE;
import static com.tidewell.tideq.gateway.actions.Operation.Memory.NONE;
import static com.tidewell.tideq.gateway.actions.Operation.Memory.NOTE;
import static com.tidewell.tideq.gateway.actions.Operation.Memory.NOTES;
import static com.tidewell.tideq.gateway.actions.Operation.Needs.ANY;
import static com.tidewell.tideq.gateway.actions.Operation.Needs.MANAGE;

import com.tidewell.tideq.gateway.actions.Operation;
import com.tidewell.tideq.gateway.actions.Operation.Api;
import com.tidewell.tideq.gateway.actions.Operation.Audited;
import com.tidewell.tideq.gateway.actions.Operation.Effect;
import com.tidewell.tideq.gateway.actions.Operation.Memory;
import com.tidewell.tideq.gateway.actions.Operation.Needs;
import com.tidewell.tideq.gateway.actions.Row;
import java.util.List;

/** The actions of SNS. Those that publish belong to the data path. */
public final class TopicOperations {
  public static final List<Row> ALL =
      List.of(
          new Row(
              sns("CreateTopic", MANAGE, ADDS_ROWS, IF_IT_SETS_A_POLICY, NOTES),
              TopicActions::create),
          new Row(sns("DeleteTopic", MANAGE, CHANGES_ROUTES, ALWAYS, NOTE), TopicActions::delete),
          new Row(
              sns("ListTopics", ANY, READS_CATALOG, NEVER, NONE), listing(TopicListings::topics)),
          new Row(
              sns("GetTopicAttributes", ANY, READS_QUEUE, NEVER, NONE).managingPolicyIf(_ -> true),
              TopicActions::getAttributes),
          new Row(
              sns("SetTopicAttributes", MANAGE, CHANGES_ROUTES, ALWAYS, NOTE)
                  .managingPolicyIf(TopicActions::setsThePolicy),
              TopicActions::setAttribute),
          new Row(
              sns("AddPermission", MANAGE, CHANGES_ROUTES, ALWAYS, NOTE),
              TopicActions::addPermission),
          new Row(
              sns("RemovePermission", MANAGE, CHANGES_ROUTES, ALWAYS, NOTE),
              TopicActions::removePermission),
          new Row(
              sns("ListTagsForResource", ANY, READS_QUEUE, NEVER, NONE), TopicActions::listTags),
          new Row(sns("TagResource", MANAGE, CHANGES_ROUTES, NEVER, NOTE), TopicActions::tag),
          new Row(sns("UntagResource", MANAGE, CHANGES_ROUTES, NEVER, NOTE), TopicActions::untag),
          new Row(
              sns("Subscribe", MANAGE, CHANGES_ROUTES, ALWAYS, NOTE),
              SubscriptionActions::subscribe),
          new Row(
              sns("Unsubscribe", MANAGE, CHANGES_ROUTES, ALWAYS, NOTES),
              SubscriptionActions::unsubscribe),
          new Row(
              sns("GetSubscriptionAttributes", ANY, READS_QUEUE, NEVER, NONE),
              SubscriptionActions::getAttributes),
          new Row(
              sns("SetSubscriptionAttributes", MANAGE, CHANGES_ROUTES, ALWAYS, NOTE),
              SubscriptionActions::setAttribute),
          new Row(
              sns("ListSubscriptions", ANY, READS_CATALOG, NEVER, NONE),
              listing(TopicListings::subscriptions)),
          new Row(
              sns("ListSubscriptionsByTopic", ANY, READS_QUEUE, NEVER, NONE),
              listing(TopicListings::subscriptionsOfTopic)));

  private TopicOperations() {}

  private static Operation sns(
      String name, Needs needs, Effect effect, Audited audited, Memory memory) {
    return Operation.ofAws(Api.SNS, name, needs, effect, audited, memory);
  }
}
