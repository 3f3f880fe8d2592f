package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Request;
import com.tidewell.tideq.base.CallLimits;
import com.tidewell.tideq.cluster.catalog.KeyUse;

/**
 * A call that a router holds until it is answered, cancelled or out of time. Times are by the
 * cluster clock.
 */
final class Held {
  private static final int OVERHEAD_BYTES = 512;

  final long id;
  final long subject;
  final long version;
  final Call<?> call;
  final KeyUse key;
  private final Router.Listener done;
  final long startMillis;

  /** It cannot have reached this node earlier. */
  final long arrivedMillis;

  final int bytes;

  /** What its caller holds meanwhile. */
  final long pinnedBytes;

  private final int fullWaitMillis;

  long giveUpMillis;
  int attempts;

  /** The node that has the latest attempt, or 0 if none is under way. */
  int sentTo;

  /** The route's {@code epoch} when the latest attempt was sent. */
  int epoch;

  /** When the latest attempt was sent. */
  long sentMillis;

  /** When to send it again. */
  long dueMillis;

  /** The peer for whose link it waits in {@link Lines}, or 0. */
  int inLineFor;

  Held(
      long id,
      long subject,
      long version,
      Call<?> call,
      KeyUse key,
      Router.Listener done,
      long nowMillis,
      long arrivedMillis,
      long pinnedBytes,
      long patienceMillis) {
    this.id = id;
    this.subject = subject;
    this.version = version;
    this.call = call;
    this.key = key;
    this.done = done;
    this.pinnedBytes = pinnedBytes;
    startMillis = nowMillis;
    this.arrivedMillis = arrivedMillis;
    fullWaitMillis = Deadlines.waitMillis(call);
    giveUpMillis =
        Math.min(nowMillis + patienceMillis, arrivedMillis + CallLimits.LIFE_MILLIS)
            + fullWaitMillis;
    bytes = OVERHEAD_BYTES + payloadBytes(call);
  }

  /** Whether a long silence is to be expected. */
  boolean parks() {
    return fullWaitMillis > 0;
  }

  /**
   * Whether an attempt that lands after another's answer would do harm: it could undo the worker's
   * next change, or claim messages that nobody gets.
   */
  boolean needsLatestAnswer() {
    return call instanceof Call.ChangeVisibility || call instanceof Call.Receive;
  }

  void end(Reply reply) {
    done.answered(reply, attempts > 1);
  }

  boolean hasPayload() {
    return bytes > OVERHEAD_BYTES;
  }

  /** Since when a shard that has the latest attempt has had no reason to keep its answer. */
  long answerableMillis() {
    return sentMillis + waitLeftMillis(sentMillis);
  }

  int waitLeftMillis(long nowMillis) {
    return (int) Math.max(0, startMillis + fullWaitMillis - nowMillis);
  }

  /** A receive waits only for what is left, and asks for whatever an earlier attempt claimed. */
  Request nextAttempt(Lead lead, long nowMillis) {
    var attempt = call;
    int waitMillis = waitLeftMillis(nowMillis);
    if (call instanceof Call.Receive receive
        && (attempts > 0 || waitMillis != receive.waitMillis())) {
      attempt = receive.again(waitMillis, attempts > 0);
    }
    attempts++;
    sentMillis = nowMillis;
    int waitedMillis = fullWaitMillis - waitMillis;
    long ageMillis = Math.max(0, lead.heardMillis - arrivedMillis - waitedMillis);
    return new Request(subject, version, Deadlines.of(lead.time, ageMillis, attempt), attempt);
  }

  private static int payloadBytes(Call<?> call) {
    int bytes = 0;
    if (call instanceof Call.Send(var messages)) {
      for (var message : messages) bytes += message.payload().length();
    } else if (call instanceof Call.Admit admit) {
      for (var message : admit.messages()) bytes += message.body().length();
    }
    return bytes;
  }
}
