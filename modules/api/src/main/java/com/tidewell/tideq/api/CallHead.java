package com.tidewell.tideq.api;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.MalformedException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The fixed start of every call, which is all that a router needs of it. One object serves for one
 * call after another. A field that a kind has no use for is 0.
 *
 * <pre>
 * | kind 1 | flags 1 | count 4 | wait 4 | allowance 4 | a dated call's arrival 8 |
 * | a named call's time held 4 | a receive's attempt 8 | a receive's stamp |
 * </pre>
 *
 * <p>The search for a receive's claim has its attempt and stamp too. A call under the route of a
 * queue that has an ID ends with that. A send, or the search for one, is <i>named</i> if it has a
 * key that is {@link com.tidewell.tideq.base.AttemptTag#NAMED}, and is then dated too.
 */
public final class CallHead {
  private static final int FLAGS_AT = 1;
  private static final int COUNT_AT = 2;
  private static final int WAIT_AT = 6;
  private static final int ARRIVAL_AT = 14;
  private static final int HELD_AT = 22;
  private static final int REPLAY = 1;
  private static final int TAKES_FEWER = 2;
  private static final int HURRIED = 4;
  private static final int HAS_QUEUE_ID = 8;
  private static final int NAMES_OWNER = 16;
  private static final int NAMES_RECIPIENT = 32;
  private static final int NAMED = 128;

  private final Decoder peeked = new Decoder();
  private CallKind kind = CallKind.CHECK;
  private int flags;
  private int count;
  private int waitMillis;
  private int allowanceBytes;
  private long attempt;
  private long stamp;
  private long arrivedMillis;
  private int heldMillis;
  private long queueId;

  /** Reads the head, and leaves the decoder where it was. */
  @CanIgnoreReturnValue
  public CallHead peek(Decoder call) {
    read(peeked.borrow(call.array(), call.position(), call.remaining()));
    peeked.forget();
    return this;
  }

  /** Reads the head, and leaves the decoder with the rest of the call. */
  @CanIgnoreReturnValue
  public CallHead read(Decoder call) {
    kind = call.choice(CallKind.ALL);
    flags = call.u8();
    count = call.fixed32();
    waitMillis = call.fixed32();
    allowanceBytes = call.fixed32();
    arrivedMillis = kind.isDated() || isNamed() ? call.fixed64() : 0;
    heldMillis = isNamed() ? call.fixed32() : 0;
    boolean isOfReceive = kind == CallKind.RECEIVE || kind == CallKind.FIND_CLAIM;
    attempt = isOfReceive ? call.fixed64() : 0;
    stamp = isOfReceive ? call.signed() : 0;
    queueId = (flags & HAS_QUEUE_ID) != 0 ? call.trailingFixed64() : Queue.NO_ID;
    if (count < 0) throw new MalformedException("a call with " + count + " items");
    return this;
  }

  public CallKind kind() {
    return kind;
  }

  /** That of the caller's route, or {@link Queue#NO_ID}. */
  public long queueId() {
    return queueId;
  }

  /** Of messages to send or of receipts, or the most messages that a receive asks for. */
  public int count() {
    return count;
  }

  public int waitMillis() {
    return waitMillis;
  }

  /** See {@link Call.Receive}. */
  public long attempt() {
    return attempt;
  }

  /** See {@link Call.Receive}. */
  public long stamp() {
    return stamp;
  }

  /** See {@link Call.Receive}. */
  public boolean isReplay() {
    return (flags & REPLAY) != 0;
  }

  /** See {@link Call.Receive}. */
  public boolean isHurried() {
    return (flags & HURRIED) != 0;
  }

  /**
   * About the earliest that a dated call's request can have reached the cluster: for a purge or a
   * named call in the stream's log time, and for the others in {@linkplain
   * com.tidewell.tideq.base.ClusterClock#shared shared time}. {@link Long#MAX_VALUE} unless a
   * router has said.
   */
  public long arrivedMillis() {
    return arrivedMillis;
  }

  public boolean isNamed() {
    return (flags & NAMED) != 0;
  }

  /** The least time since a named call's request reached the cluster. */
  public int heldMillis() {
    return heldMillis;
  }

  /** See {@link Call.Receive#watch}. */
  public boolean isWatch() {
    return kind == CallKind.RECEIVE && count == 0;
  }

  /** See {@link Allowance}. */
  public int allowanceBytes() {
    return allowanceBytes;
  }

  /** See {@link Allowance}. */
  public boolean takesFewer() {
    return (flags & TAKES_FEWER) != 0;
  }

  public boolean expectsLargeReply() {
    return Allowance.isLarge(allowanceBytes);
  }

  public boolean mayWrite() {
    return !isWatch() && kind.effect() != CallKind.Effect.READS;
  }

  /**
   * Changes an encoded receive for its next attempt, as {@link Call.Receive#again} does a record.
   *
   * @param start where the call begins in the array
   */
  public static void again(byte[] call, int start, int waitLeftMillis, boolean mayHaveClaimed) {
    ByteBuffer.wrap(call).putInt(start + WAIT_AT, waitLeftMillis);
    if (mayHaveClaimed) call[start + FLAGS_AT] |= REPLAY;
  }

  /** Sets {@link #arrivedMillis} in an encoded call. */
  public static void date(byte[] call, int start, long arrivedMillis) {
    Encoder.patch64(call, start + ARRIVAL_AT, arrivedMillis);
  }

  /** Sets {@link #heldMillis} in an encoded call that is named. */
  public static void setHeld(byte[] call, int start, int heldMillis) {
    ByteBuffer.wrap(call).putInt(start + HELD_AT, heldMillis);
  }

  /** Sets {@link #queueId} in the call that the encoder ends with. */
  public static void appendQueueId(Encoder out, int start, long queueId) {
    if (queueId == Queue.NO_ID) return;
    out.array()[start + FLAGS_AT] |= HAS_QUEUE_ID;
    out.fixed64(queueId);
  }

  /** Reads what {@link #write(Encoder, CallKind, Owner)} put after the head. */
  @Nullable Owner owner(Decoder call) {
    return (flags & NAMES_OWNER) != 0 ? Owner.decode(call) : null;
  }

  static Encoder write(Encoder out, CallKind kind, @Nullable Owner owner) {
    int start = out.size();
    write(out, kind);
    if (owner == null) return out;
    out.array()[start + FLAGS_AT] |= NAMES_OWNER;
    return out.value(owner);
  }

  Allowance allowance() {
    return new Allowance(allowanceBytes, takesFewer());
  }

  static Encoder write(Encoder out, CallKind kind) {
    var head = write(out, kind, 0, 0, false, 0, false);
    return kind.isDated() ? undated(head) : head;
  }

  static Encoder writeOfSends(Encoder out, CallKind kind, boolean isNamed) {
    int start = out.size();
    write(out, kind);
    if (!isNamed) return out;
    out.array()[start + FLAGS_AT] |= (byte) NAMED;
    return undated(out).fixed32(0);
  }

  /** Leaves room for {@link #date}. */
  static Encoder undated(Encoder out) {
    return out.fixed64(Long.MAX_VALUE);
  }

  static Encoder write(Encoder out, CallKind kind, Allowance allowance) {
    return write(out, kind, 0, 0, false, allowance.bytes(), allowance.takesFewer());
  }

  static Encoder write(
      Encoder out,
      CallKind kind,
      int count,
      int waitMillis,
      boolean replay,
      int allowanceBytes,
      boolean takesFewer) {
    out.choice(kind).u8((replay ? REPLAY : 0) | (takesFewer ? TAKES_FEWER : 0));
    return out.fixed32(count).fixed32(waitMillis).fixed32(allowanceBytes);
  }

  static void patchHurried(Encoder out, int start) {
    out.array()[start + FLAGS_AT] |= HURRIED;
  }

  boolean namesRecipient() {
    return (flags & NAMES_RECIPIENT) != 0;
  }

  static void patchNamesRecipient(Encoder out, int start) {
    out.array()[start + FLAGS_AT] |= NAMES_RECIPIENT;
  }

  static void patchCount(Encoder out, int start, int count) {
    out.patch32(start + COUNT_AT, count);
  }
}
