package com.tidewell.tideq.gateway.actions;

import static com.google.common.collect.ImmutableMap.toImmutableMap;

import com.tidewell.tideq.gateway.actions.admin.AdminOperations;
import com.tidewell.tideq.gateway.actions.identity.IdentityOperations;
import com.tidewell.tideq.gateway.actions.message.MessageActionType;
import com.tidewell.tideq.gateway.actions.message.MessageOperations;
import com.tidewell.tideq.gateway.actions.metrics.MetricOperations;
import com.tidewell.tideq.gateway.actions.queue.QueueOperations;
import com.tidewell.tideq.gateway.actions.topic.TopicOperations;
import com.tidewell.tideq.gateway.auth.Service;
import com.tidewell.tideq.gateway.http.Header;
import com.tidewell.tideq.gateway.http.HttpCall;
import com.tidewell.tideq.gateway.topic.SnsErrors;
import com.tidewell.tideq.gateway.wire.Members;
import com.tidewell.tideq.gateway.wire.SqsError;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operations that run on futures, in their guards: all but {@link MessageActionType}'s. */
public final class Actions {
  private static final Map<String, Row> BY_TARGET =
      Stream.of(
              MessageOperations.ALL,
              QueueOperations.ALL,
              TopicOperations.ALL,
              IdentityOperations.ALL,
              MetricOperations.ALL,
              AdminOperations.ALL)
          .flatMap(List::stream)
          .collect(toImmutableMap(row -> row.operation().target(), Guards::around));

  private Actions() {}

  /** All that a node serves, those of the data path too, such as {@code AmazonSQS.SendMessage}. */
  public static List<String> targets() {
    return Stream.concat(
            Stream.of(MessageActionType.values()).map(type -> type.operation.target()),
            BY_TARGET.keySet().stream())
        .toList();
  }

  /** Those of the actions on futures that have that effect. */
  public static List<String> targetsWith(Operation.Effect effect) {
    return BY_TARGET.keySet().stream()
        .filter(target -> find(target).operation().effect() == effect)
        .toList();
  }

  /** Null for an action of AWS. */
  public static @Nullable Members membersOf(String target) {
    var row = BY_TARGET.get(target);
    return row == null ? null : row.operation().members();
  }

  /**
   * Whether a request with no signature may be for an action that needs none. Its guards decide.
   */
  public static boolean needsNoKey(HttpCall call) {
    if (call.headers().has(Header.AUTHORIZATION)) return false;
    var row = BY_TARGET.get(RequestParts.guessTarget(call, Service.STS));
    return row != null
        && row.operation().needs() == Operation.Needs.NO_KEY
        && call.bodyLength() <= RequestParts.MOST_GUESSED_BYTES;
  }

  /** False for a target that is not known. */
  static boolean onlyReads(String target) {
    var row = BY_TARGET.get(target);
    return row != null && row.operation().effect().onlyReads();
  }

  static Row find(String target) {
    var row = BY_TARGET.get(target);
    if (row != null) return row;
    String name = target.substring(target.indexOf('.') + 1);
    throw SqsError.INVALID_ACTION.because(
        target.startsWith(Operation.Api.SNS.prefix)
            ? "There is no action " + name + ". " + SnsErrors.QUEUES_ONLY
            : "The action " + name + " is not valid for this endpoint.");
  }
}
