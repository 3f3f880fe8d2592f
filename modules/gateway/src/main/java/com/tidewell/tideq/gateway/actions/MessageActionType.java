package com.tidewell.tideq.gateway.actions;

import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.gateway.auth.Service;
import com.tidewell.tideq.gateway.settings.Permission;
import com.tidewell.tideq.gateway.wire.Output;
import com.tidewell.tideq.gateway.wire.Protocol;
import com.tidewell.tideq.gateway.wire.Slice;
import org.jspecify.annotations.Nullable;

/** The operations of the data path, each of which a {@link MessageAction} runs. */
@SuppressWarnings("ImmutableEnumChecker") // Nothing moves a name.
enum MessageActionType {
  SEND(Kind.SEND, Permission.SEND, false),
  RECEIVE(Kind.RECEIVE, Permission.RECEIVE, false),
  DELETE(Kind.DELETE, Permission.DELETE, false),
  CHANGE(Kind.CHANGE_VISIBILITY, Permission.CHANGE_VISIBILITY, false),
  SEND_BATCH(Kind.SEND, Permission.SEND, true),
  DELETE_BATCH(Kind.DELETE, Permission.DELETE, true),
  CHANGE_BATCH(Kind.CHANGE_VISIBILITY, Permission.CHANGE_VISIBILITY, true),
  PUBLISH(Kind.SEND, Permission.PUBLISH, false),
  PUBLISH_BATCH(Kind.SEND, Permission.PUBLISH, true);

  private static final MessageActionType[] ALL = values();

  final Kind kind;
  final Permission permission;
  final boolean isBatch;
  final String action;

  /** What a request calls a batch's entries. */
  final String entries;

  /** What XML calls a batch's successful entries, and its failed ones. */
  final String resultEntry;

  final String errorEntry;
  private final Service service;

  private final Slice queryName;
  final Slice target;

  MessageActionType(Kind kind, Permission permission, boolean isBatch) {
    this.kind = kind;
    this.permission = permission;
    this.isBatch = isBatch;
    action = permission.action() + (isBatch ? "Batch" : "");
    queryName = Slice.utf8(action);
    service = permission == Permission.PUBLISH ? Service.SNS : Service.SQS;
    target = Slice.utf8(service.target() + "." + action);
    entries = publishes() ? "PublishBatchRequestEntries" : "Entries";
    resultEntry = publishes() ? Output.MEMBER : action + "ResultEntry";
    errorEntry = publishes() ? Output.MEMBER : "BatchResultErrorEntry";
  }

  boolean publishes() {
    return service == Service.SNS;
  }

  /** By its target in JSON, or by its name in the Query protocol. */
  static @Nullable MessageActionType named(Service signedFor, Protocol protocol, Slice text) {
    boolean byTarget = protocol == Protocol.JSON && signedFor == Service.SQS;
    for (var type : ALL) {
      if (byTarget ? text.is(type.target) : type.service == signedFor && text.is(type.queryName))
        return type;
    }
    return null;
  }

  Scope.Right right() {
    return kind == Kind.SEND ? Scope.Right.SEND : Scope.Right.RECEIVE;
  }

  MessageAction take(Workspace workspace) {
    return switch (kind) {
      case SEND -> publishes() ? workspace.publishes.take() : workspace.sends.take();
      case RECEIVE -> workspace.receives.take();
      default -> workspace.receiptUses.take();
    };
  }
}
