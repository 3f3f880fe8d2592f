package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.api.CallContext;
import com.tidewell.tideq.api.CallHead;
import com.tidewell.tideq.api.CallKind;
import com.tidewell.tideq.api.Calls;
import com.tidewell.tideq.base.ArrayPool;
import com.tidewell.tideq.base.CallLimits;
import com.tidewell.tideq.base.ClusterClock;
import com.tidewell.tideq.base.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * A slot in which a router holds a call until it is answered, cancelled or out of time. Times are
 * by the cluster clock.
 */
final class PendingCall implements Calls.Ticket {
  /** For the slot, and what its caller keeps for it. */
  private static final int OVERHEAD_BYTES = 512;

  /** Enough for a receive or a delete, which then need nothing of the pool. */
  private static final int OWN_BYTES = 120;

  @SuppressWarnings("NullAway.Init") // Set as the slot is taken.
  Route route;

  final int slot;
  private final byte[] own = new byte[OWN_BYTES];

  /** The key's use, and then the call. */
  private byte[] encoded = own;

  private int encodedBytes;
  private int keyBytes;

  /** Null once it has been told the outcome, or has cancelled. */
  @Nullable CallContext context;

  /** Whether its route holds it. */
  boolean isHeld;

  /** Whether its route expects an answer to it soon. */
  boolean isPrompt;

  long id;
  long subject;
  long version;
  CallKind kind = CallKind.CHECK;
  boolean mayWrite;
  private boolean isNamed;

  /** Whether the directory must have a newer route before STALE_ROUTE is passed on. */
  boolean isRouted;

  long startMillis;

  /** The start of a named call, by the monotonic clock. */
  private long namedStartMillis;

  /** It cannot have reached this node earlier. */
  long arrivedMillis;

  /** What it is charged in the {@link Budget}. */
  int bytes;

  /** What it takes of its route's {@link Credit} while an attempt is under way. */
  int creditBytes;

  /** What its caller holds meanwhile. */
  long pinnedBytes;

  private int fullWaitMillis;
  long giveUpMillis;
  int attempts;

  /** The node that has the latest attempt, or 0 if none is under way. */
  int sentTo;

  /** The route's {@code epoch} when the latest attempt was sent. */
  int epoch;

  /** When the latest attempt was sent. */
  long sentMillis;

  /** Since when a shard that has the latest attempt has had no reason to keep its answer. */
  long answerableMillis;

  /** When to send it again. */
  long dueMillis;

  /** The caller's, or 0 for the cluster's own call. */
  long account;

  boolean isInHoldings;
  final Chain.Place<PendingCall> place = new Chain.Place<>(this);

  /** Links spare slots. */
  @Nullable PendingCall next;

  PendingCall(int slot) {
    this.slot = slot;
  }

  void begin(
      CallContext caller, CallHead head, ClusterClock clock, long nowMillis, long patienceMillis) {
    context = caller;
    account = caller.account();
    kind = head.kind();
    mayWrite = head.mayWrite();
    isNamed = head.isNamed();
    if (isNamed) namedStartMillis = clock.monotonicMillis();
    fullWaitMillis = head.waitMillis();
    startMillis = nowMillis;
    arrivedMillis = caller.arrivedMillis();
    pinnedBytes = caller.pinnedBytes();
    giveUpMillis =
        Math.min(nowMillis + patienceMillis, arrivedMillis + CallLimits.LIFE_MILLIS)
            + fullWaitMillis;
    attempts = 0;
    sentTo = 0;
    isPrompt = false;
  }

  /** Whether its caller has gone, and no shard has had it. */
  boolean isForsaken() {
    return attempts == 0 && context != null && context.isAbandoned();
  }

  /** Says what {@link #keep} will take. */
  void expect(Encoder keyAndCall) {
    int payloadBytes = hasPayload() ? keyAndCall.size() : 0;
    int ownBytes = OVERHEAD_BYTES + (hasPayload() ? ArrayPool.capacityFor(payloadBytes) : 0);
    // The caller's memory has paid for this copy too.
    bytes = (int) Math.max(ownBytes, pinnedBytes);
    creditBytes = Credit.bytesFor(payloadBytes, fullWaitMillis);
  }

  int weight() {
    return Line.weightOf(bytes);
  }

  void join(Line<PendingCall> line, long nowMillis) {
    line.add(place, account, weight(), hasPayload(), parks(), nowMillis);
  }

  void leaveLine(long nowMillis) {
    var line = place.line();
    if (line != null) line.remove(place, nowMillis);
  }

  void keep(Encoder keyAndCall, int callAt, ArrayPool arrays) {
    keyBytes = callAt;
    encodedBytes = keyAndCall.size();
    if (encodedBytes > OWN_BYTES) encoded = arrays.take(encodedBytes);
    System.arraycopy(keyAndCall.array(), 0, encoded, 0, encodedBytes);
  }

  void dropBytes(ArrayPool arrays) {
    if (encodedBytes <= OWN_BYTES) return;
    arrays.giveBack(encoded);
    encoded = own;
  }

  @Override
  public void cancel() {
    context = null;
    route.withdraw(this);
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
    return kind == CallKind.CHANGE_VISIBILITY || kind == CallKind.RECEIVE;
  }

  /** Whether there was another attempt, of whose effect a reply may say nothing. */
  boolean isRepeated() {
    return attempts > 1;
  }

  boolean hasPayload() {
    return kind.hasPayload();
  }

  int waitLeftMillis(long nowMillis) {
    return (int) Math.max(0, startMillis + fullWaitMillis - nowMillis);
  }

  /** A receive waits only for what is left, and asks for whatever an earlier attempt claimed. */
  void nextAttempt(Ask ask, LeaderCache lead, ClusterClock clock, long nowMillis) {
    int waitMillis = waitLeftMillis(nowMillis);
    if (kind == CallKind.RECEIVE && (attempts > 0 || waitMillis != fullWaitMillis))
      CallHead.again(encoded, keyBytes, waitMillis, attempts > 0);
    if (isNamed)
      CallHead.setHeld(encoded, keyBytes, (int) (clock.monotonicMillis() - namedStartMillis));
    if (kind.isDatedInLogTime() || isNamed)
      CallHead.date(encoded, keyBytes, lead.streamMillis + arrivedMillis - lead.heardMillis);
    else if (kind.isDated()) CallHead.date(encoded, keyBytes, clock.shared(arrivedMillis));
    attempts++;
    sentMillis = nowMillis;
    answerableMillis = nowMillis + waitMillis;
    int waitedMillis = fullWaitMillis - waitMillis;
    long ageMillis = Math.max(0, lead.heardMillis - arrivedMillis - waitedMillis);
    Deadlines.set(ask, lead, ageMillis, kind, waitMillis);
    ask.attempt.id = id;
    ask.attempt.slot = slot;
    ask.attempt.number = attempts;
    ask.attempt.via = lead.via;
    ask.term = lead.term;
    ask.account = account;
    ask.subject = subject;
    ask.version = version;
    ask.key.borrow(encoded, 0, keyBytes);
    ask.call.borrow(encoded, keyBytes, encodedBytes - keyBytes);
  }
}
