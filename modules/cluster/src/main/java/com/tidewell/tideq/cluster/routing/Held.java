package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Request;
import com.tidewell.tideq.api.ShardTime;
import java.util.function.Consumer;

/** A call that a router holds until it is answered, cancelled or out of time. */
final class Held {
  private static final int OVERHEAD_BYTES = 512;

  final long id;
  final long subject;
  final long version;
  final Call<?> call;
  final Consumer<Reply> done;
  final long startMillis;
  final long giveUpMillis;
  final int bytes;

  /** What its caller holds meanwhile. */
  final long pinnedBytes;

  private final int fullWaitMillis;
  private final long arrivedMillis;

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
      Consumer<Reply> done,
      long nowMillis,
      long ageMillis,
      long pinnedBytes,
      long patienceMillis) {
    this.id = id;
    this.subject = subject;
    this.version = version;
    this.call = call;
    this.done = done;
    this.pinnedBytes = pinnedBytes;
    startMillis = nowMillis;
    arrivedMillis = nowMillis - ageMillis;
    fullWaitMillis = Deadlines.waitMillis(call);
    giveUpMillis =
        Math.min(nowMillis + patienceMillis, arrivedMillis + Deadlines.LIFE_MILLIS)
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
  Request nextAttempt(ShardTime lastSeen, long nowMillis) {
    var attempt = call;
    int waitMillis = waitLeftMillis(nowMillis);
    if (call instanceof Call.Receive receive
        && (attempts > 0 || waitMillis != receive.waitMillis())) {
      attempt =
          new Call.Receive(
              receive.max(),
              receive.visibilitySeconds(),
              waitMillis,
              receive.attempt(),
              attempts > 0 || receive.replay());
    }
    attempts++;
    sentMillis = nowMillis;
    long ageMillis = Math.max(0, nowMillis - arrivedMillis - fullWaitMillis);
    return new Request(subject, version, Deadlines.of(lastSeen, ageMillis, attempt), attempt);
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
