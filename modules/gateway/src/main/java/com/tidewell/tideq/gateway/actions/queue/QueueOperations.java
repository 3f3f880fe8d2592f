package com.tidewell.tideq.gateway.actions.queue;

import static com.tidewell.tideq.gateway.actions.Guards.inTime;
import static com.tidewell.tideq.gateway.actions.Guards.listing;
import static com.tidewell.tideq.gateway.actions.Operation.Audited.ALWAYS;
import static com.tidewell.tideq.gateway.actions.Operation.Audited.IF_IT_SETS_A_POLICY;
import static com.tidewell.tideq.gateway.actions.Operation.Audited.IF_IT_SETS_A_SAFEGUARD;
import static com.tidewell.tideq.gateway.actions.Operation.Audited.NEVER;
import static com.tidewell.tideq.gateway.actions.Operation.Effect.ADDS_ROWS;
import static com.tidewell.tideq.gateway.actions.Operation.Effect.CHANGES_MESSAGES;
import static com.tidewell.tideq.gateway.actions.Operation.Effect.CHANGES_ROUTES;
import static com.tidewell.tideq.gateway.actions.Operation.Effect.READS_CATALOG;
import static com.tidewell.tideq.gateway.actions.Operation.Effect.READS_QUEUE;
import static com.tidewell.tideq.gateway.actions.Operation.Memory.MARK;
import static com.tidewell.tideq.gateway.actions.Operation.Memory.NONE;
import static com.tidewell.tideq.gateway.actions.Operation.Memory.NOTE;
import static com.tidewell.tideq.gateway.actions.Operation.Memory.STATE;
import static com.tidewell.tideq.gateway.actions.Operation.Memory.TASK;
import static com.tidewell.tideq.gateway.actions.Operation.Needs.ANY;
import static com.tidewell.tideq.gateway.actions.Operation.Needs.MANAGE;
import static com.tidewell.tideq.gateway.actions.Routes.onQueue;

import com.tidewell.tideq.gateway.actions.Operation;
import com.tidewell.tideq.gateway.actions.Operation.Api;
import com.tidewell.tideq.gateway.actions.Operation.Audited;
import com.tidewell.tideq.gateway.actions.Operation.Effect;
import com.tidewell.tideq.gateway.actions.Operation.Memory;
import com.tidewell.tideq.gateway.actions.Operation.Needs;
import com.tidewell.tideq.gateway.actions.Routes;
import com.tidewell.tideq.gateway.actions.Row;
import com.tidewell.tideq.gateway.actions.UsageActions;
import com.tidewell.tideq.gateway.settings.Permission;
import java.util.List;

/** The actions on queues: those of SQS, and some of our own. */
public final class QueueOperations {
  public static final List<Row> ALL =
      List.of(
          new Row(
              sqs("CreateQueue", MANAGE, ADDS_ROWS, IF_IT_SETS_A_POLICY, NOTE),
              QueueActions::create),
          new Row(sqs("DeleteQueue", MANAGE, CHANGES_ROUTES, ALWAYS, NOTE), QueueActions::delete),
          new Row(
              sqs("PurgeQueue", MANAGE, CHANGES_MESSAGES, ALWAYS, MARK),
              inTime(
                  Routes.recalling(
                      QueueActions::findPurge, onQueue(Permission.PURGE, QueueActions::purge)))),
          new Row(sqs("GetQueueUrl", ANY, READS_QUEUE, NEVER, NONE), QueueActions::getUrl),
          new Row(
              sqs("ListQueues", ANY, READS_CATALOG, NEVER, NONE), listing(QueueListings::queues)),
          new Row(
              sqs("ListDeadLetterSourceQueues", ANY, READS_QUEUE, NEVER, NONE),
              listing(onQueue(Permission.LIST_SOURCES, QueueListings::deadLetterSources))),
          new Row(
              sqs("GetQueueAttributes", ANY, READS_QUEUE, NEVER, NONE)
                  .managingPolicyIf(SettingsActions::getsOnlyThePolicy),
              onQueue(Permission.GET_ATTRIBUTES, SettingsActions::getAttributes)),
          new Row(
              sqs("SetQueueAttributes", MANAGE, CHANGES_ROUTES, IF_IT_SETS_A_SAFEGUARD, NOTE)
                  .managingPolicyIf(SettingsActions::setsOnlyThePolicy),
              SettingsActions::setAttributes),
          new Row(sqs("ListQueueTags", ANY, READS_QUEUE, NEVER, NONE), SettingsActions::listTags),
          new Row(sqs("TagQueue", MANAGE, CHANGES_ROUTES, NEVER, NOTE), SettingsActions::tag),
          new Row(sqs("UntagQueue", MANAGE, CHANGES_ROUTES, NEVER, NOTE), SettingsActions::untag),
          new Row(
              sqs("AddPermission", MANAGE, CHANGES_ROUTES, ALWAYS, NOTE),
              SettingsActions::addPermission),
          new Row(
              sqs("RemovePermission", MANAGE, CHANGES_ROUTES, ALWAYS, NOTE),
              SettingsActions::removePermission),
          new Row(
              sqs("StartMessageMoveTask", MANAGE, CHANGES_MESSAGES, ALWAYS, TASK),
              MoveTasks::start),
          new Row(sqs("ListMessageMoveTasks", MANAGE, READS_QUEUE, NEVER, NONE), MoveTasks::list),
          new Row(
              sqs("CancelMessageMoveTask", MANAGE, CHANGES_MESSAGES, NEVER, STATE),
              MoveTasks::cancel),
          new Row(
              Operation.ofOurs(
                  Api.SQS, "GetQueueHistory", ANY, READS_QUEUE, NEVER, NONE, "QueueUrl"),
              listing(onQueue(Permission.GET_ATTRIBUTES, QueueHistory::get))),
          new Row(
              Operation.ofOurs(
                  Api.SQS,
                  "ReadQueueBackup",
                  MANAGE,
                  READS_CATALOG,
                  NEVER,
                  NONE,
                  "QueueUrl From Time NextToken"),
              listing(QueueBackups::read)),
          new Row(
              Operation.ofOurs(Api.SQS, "GetUsage", MANAGE, READS_CATALOG, NEVER, NONE, "from to"),
              listing(UsageActions::ofCaller)));

  private QueueOperations() {}

  private static Operation sqs(
      String name, Needs needs, Effect effect, Audited audited, Memory memory) {
    return Operation.ofAws(Api.SQS, name, needs, effect, audited, memory);
  }
}
