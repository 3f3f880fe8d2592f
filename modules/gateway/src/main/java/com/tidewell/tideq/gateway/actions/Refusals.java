package com.tidewell.tideq.gateway.actions;

import static java.util.concurrent.CompletableFuture.failedFuture;

import com.tidewell.tideq.api.AlreadySoException;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.api.RejectedException;
import com.tidewell.tideq.gateway.encryption.PayloadCipher;
import com.tidewell.tideq.gateway.settings.QueueName;
import com.tidewell.tideq.gateway.wire.SqsError;
import com.tidewell.tideq.gateway.wire.SqsException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Turns the cluster's refusals into the errors of the API. */
public final class Refusals {
  public static final String MAY_BE_RETRY =
      "This call cannot be told from the retry of a recent one, and could destroy what is newer."
          + " Make it again now with a new amz-sdk-invocation-id, or in 60 seconds (315 for the AWS CLI, boto3 and JavaScript 2).";

  private Refusals() {}

  public static SqsException explain(Refusal refusal) {
    return switch (refusal) {
      case NO_SUCH_QUEUE -> QueueName.notFound();
      case NO_SUCH_KEY ->
          SqsError.UNKNOWN_KEY.because("The access key is not known to this cluster.");
      case TENANT_SUSPENDED ->
          SqsError.ACCESS_DENIED.because("The tenant is suspended, or the queue's owner is.");
      case NO_SUCH_TENANT -> SqsError.NO_SUCH_TENANT.because("No tenant has that name.");
      case TENANT_EXISTS ->
          SqsError.TENANT_EXISTS.because("A tenant with that name or account ID exists already.");
      case KEY_MISSING ->
          SqsError.KMS_NOT_FOUND.because(
              "A message needs a master key that this node, or its shard's leader, lacks."
                  + " The message stays in its queue.");
      case PAYLOAD_ALTERED -> PayloadCipher.changed();
      case MAY_BE_RETRY -> SqsError.REJECTED.because(MAY_BE_RETRY);
      case TOO_MANY_IN_FLIGHT ->
          SqsError.OVER_LIMIT.because(
              "The queue has too many messages in flight. Delete some first.");
      case MEMORY_SHARE_SPENT ->
          SqsError.OVER_LIMIT.because(
              "The tenant has spent its share of a node's memory on messages in flight, delayed"
                  + " messages, held-up FIFO groups or waiting receives. Delete or purge some first.");
      case TOO_MANY_QUEUES ->
          SqsError.OVER_LIMIT.because("The tenant has reached its quota of queues.");
      case CATALOG_FULL ->
          SqsError.OVER_LIMIT.because(
              "The cluster's memory for queues, tags, policies and keys has no room for more of yours."
                  + " Delete some, or have the nodes' memoryMb raised.");
      case DISK_FULL ->
          SqsError.UNAVAILABLE.because(
              "The queue's shard is short of disk space, and refuses first the tenants that hold the most."
                  + " Receives, deletes and purges still work.");
      case DEDUP_WINDOW_FULL ->
          SqsError.UNAVAILABLE.because(
              "The queue's owner has made as many sends in 5 minutes as its share of memory allows."
                  + " Receives and deletes still work.");
      case TOO_MANY_CHANGES ->
          SqsError.UNAVAILABLE.because(
              "The tenant has made as many calls to create, change or delete queues in 30 minutes as its share of memory allows."
                  + " Sends, receives and deletes of messages still work.");
      case KEY_MAY_BE_LOST ->
          SqsError.UNAVAILABLE.because(
              "The queue's shard has just recovered from a loss of data, and cannot tell whether it has had this message."
                  + " Nothing was stored. Try again in 5 minutes.");
      case OVERLOADED ->
          SqsError.UNAVAILABLE.because(
              "The call waited too long for room in its queue's shard, which is saturated or behind with its disks or links. Try again shortly.");
      case NO_TURN ->
          SqsError.UNAVAILABLE.because(
              "The call waited too long for its turn. This node is saturated, and this tenant is asking for more than its share. Try again shortly.");
      case NO_MEMORY ->
          SqsError.UNAVAILABLE.because(
              "This tenant's waiting calls hold its share of the node's memory. Try again shortly.");
      case NO_ROOM_TO_WAIT ->
          SqsError.UNAVAILABLE.because(
              "The queue's shard or the catalog does not answer, and too many calls wait for it."
                  + " The call may or may not have taken effect.");
      case OVERTAKEN ->
          SqsError.UNAVAILABLE.because(
              "The request cannot be told from a late attempt, and could undo a newer call. Try again, as a new call.");
      case STALE_ROUTE, SUBJECT_TAKEN ->
          SqsError.UNAVAILABLE.because("The queue is being changed. Try again shortly.");
      case UNAVAILABLE ->
          SqsError.UNAVAILABLE.because(
              "No majority of replicas answered in time. The call may or may not have taken effect.");
    };
  }

  /** This node's own word. */
  public static SqsException suspended() {
    return SqsError.ACCESS_DENIED.because("The tenant is suspended.");
  }

  static SqsError errorOf(Throwable failure) {
    return switch (unwrap(failure)) {
      case SqsException known -> known.error();
      case RefusedException refused -> explain(refused.refusal()).error();
      case RejectedException _ -> SqsError.REJECTED;
      default -> SqsError.INTERNAL_FAILURE;
    };
  }

  /** For a call that must not reach the queue that has its name now. */
  static SqsException madeAgain() {
    return SqsError.UNAVAILABLE.because(
        "The queue may have been deleted and created again since the call arrived."
            + " The call may or may not have reached the earlier queue.");
  }

  /** What a future really failed with. */
  public static Throwable unwrap(Throwable failure) {
    var cause =
        failure instanceof CompletionException && failure.getCause() != null
            ? failure.getCause()
            : failure;
    return cause instanceof AlreadySoException alreadySo ? alreadySo.refusal() : cause;
  }

  public static boolean is(Throwable failure, Refusal refusal) {
    return unwrap(failure) instanceof RefusedException refused && refused.refusal() == refusal;
  }

  public static boolean isOverload(Throwable failure) {
    return unwrap(failure) instanceof RefusedException refused && refused.refusal().isOverload();
  }

  /** Whether a shard has found only messages that could not be decrypted, and has done nothing. */
  public static boolean isOnlyUnreadable(Throwable failure) {
    return unwrap(failure) instanceof RefusedException refused
        && !refused.isInDoubt()
        && (refused.refusal() == Refusal.KEY_MISSING
            || refused.refusal() == Refusal.PAYLOAD_ALTERED);
  }

  /** For actions that name a queue by ARN, which have other errors for one that is absent. */
  public static <T> CompletableFuture<T> replacingNotFound(
      CompletableFuture<T> future, SqsException replacement) {
    return future.exceptionallyCompose(
        failure -> failedFuture(isNotFound(failure) ? replacement : failure));
  }

  /** Whether it can rest on the queue's absence, policy or settings. A quota looks for itself. */
  public static boolean mayFollowAChange(Throwable failure) {
    return isNotFound(failure)
        || (unwrap(failure) instanceof SqsException known
            && known.error().isSendersFault()
            && known.error() != SqsError.OVER_LIMIT);
  }

  public static boolean isNotFound(Throwable failure) {
    return is(failure, Refusal.NO_SUCH_QUEUE) || isError(failure, SqsError.QUEUE_DOES_NOT_EXIST);
  }

  /** Whether the key has ended or never was, by this node's word or a shard's. */
  static boolean isUnknownKey(Throwable failure) {
    return is(failure, Refusal.NO_SUCH_KEY)
        || isError(failure, SqsError.UNKNOWN_KEY)
        || isError(failure, SqsError.EXPIRED_TOKEN);
  }

  static boolean isError(Throwable failure, SqsError error) {
    return unwrap(failure) instanceof SqsException known && known.error() == error;
  }
}
