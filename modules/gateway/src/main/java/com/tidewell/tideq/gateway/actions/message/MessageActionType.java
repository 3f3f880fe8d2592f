package com.tidewell.tideq.gateway.actions.message;

import com.tidewell.tideq.gateway.actions.Kind;
import com.tidewell.tideq.gateway.actions.Operation;
import com.tidewell.tideq.gateway.actions.Operation.Api;
import com.tidewell.tideq.gateway.actions.Operation.Audited;
import com.tidewell.tideq.gateway.actions.Operation.Effect;
import com.tidewell.tideq.gateway.actions.Operation.Memory;
import com.tidewell.tideq.gateway.actions.Operation.Needs;
import com.tidewell.tideq.gateway.auth.Service;
import com.tidewell.tideq.gateway.settings.Permission;
import com.tidewell.tideq.gateway.wire.Output;
import com.tidewell.tideq.gateway.wire.Protocol;
import com.tidewell.tideq.gateway.wire.Slice;
import org.jspecify.annotations.Nullable;

/** The operations of the data path, each of which a {@link MessageAction} runs. */
@SuppressWarnings("ImmutableEnumChecker") // Nothing moves a name.
public enum MessageActionType {
  SEND(Kind.SEND, Permission.SEND, Needs.SEND, Memory.DEDUP_KEY, false),
  RECEIVE(Kind.RECEIVE, Permission.RECEIVE, Needs.RECEIVE, Memory.CLAIM, false),
  DELETE(Kind.DELETE, Permission.DELETE, Needs.RECEIVE, Memory.RECORD, false),
  CHANGE(Kind.CHANGE_VISIBILITY, Permission.CHANGE_VISIBILITY, Needs.RECEIVE, Memory.RECORD, false),
  SEND_BATCH(Kind.SEND, Permission.SEND, Needs.SEND, Memory.DEDUP_KEY, true),
  DELETE_BATCH(Kind.DELETE, Permission.DELETE, Needs.RECEIVE, Memory.RECORD, true),
  CHANGE_BATCH(
      Kind.CHANGE_VISIBILITY, Permission.CHANGE_VISIBILITY, Needs.RECEIVE, Memory.RECORD, true),
  PUBLISH(Kind.SEND, Permission.PUBLISH, Needs.SEND, Memory.DEDUP_KEY, false),
  PUBLISH_BATCH(Kind.SEND, Permission.PUBLISH, Needs.SEND, Memory.DEDUP_KEY, true);

  private static final MessageActionType[] ALL = values();

  public final Kind kind;
  final Permission permission;
  final boolean isBatch;
  public final Operation operation;

  /** What a request calls a batch's entries. */
  final String entries;

  /** What XML calls a batch's successful entries, and its failed ones. */
  final String resultEntry;

  final String errorEntry;
  private final Service service;

  private final Slice queryName;
  private final Slice target;

  MessageActionType(Kind kind, Permission permission, Needs needs, Memory memory, boolean isBatch) {
    this.kind = kind;
    this.permission = permission;
    this.isBatch = isBatch;
    String action = permission.action() + (isBatch ? "Batch" : "");
    queryName = Slice.utf8(action);
    service = permission == Permission.PUBLISH ? Service.SNS : Service.SQS;
    operation =
        Operation.ofAws(
            publishes() ? Api.SNS : Api.SQS,
            action,
            needs,
            Effect.CHANGES_MESSAGES,
            Audited.NEVER,
            memory);
    target = Slice.utf8(operation.target());
    entries = publishes() ? "PublishBatchRequestEntries" : "Entries";
    resultEntry = publishes() ? Output.MEMBER : action + "ResultEntry";
    errorEntry = publishes() ? Output.MEMBER : "BatchResultErrorEntry";
  }

  public boolean publishes() {
    return service == Service.SNS;
  }

  /** By its target in JSON, or by its name in the Query protocol. */
  public static @Nullable MessageActionType named(
      Service signedFor, Protocol protocol, Slice text) {
    boolean byTarget = protocol == Protocol.JSON && signedFor == Service.SQS;
    for (var type : ALL) {
      if (byTarget ? text.is(type.target) : type.service == signedFor && text.is(type.queryName))
        return type;
    }
    return null;
  }

  public MessageAction take(Workspace workspace) {
    return switch (kind) {
      case SEND -> publishes() ? workspace.publishes.take() : workspace.sends.take();
      case RECEIVE -> workspace.receives.take();
      default -> workspace.receiptUses.take();
    };
  }
}
