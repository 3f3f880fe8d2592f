package com.tidewell.tideq.gateway.http;

import com.tidewell.tideq.base.Bytes;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** One request, from its head to its answer. */
public final class HttpCall {
  /** An estimate for the parsed parameters and futures. It also bounds the calls held. */
  private static final int OVERHEAD_BYTES = 1 << 10;

  /** A body is held twice: as it came, and as the payloads made from it. */
  private static final int BODY_COPIES = 2;

  private static final byte[] NO_BODY = new byte[0];

  private final Connection connection;
  private final RequestHead head;
  private final MemoryBudget budget;
  private byte[] body = NO_BODY;
  private int size;
  private @Nullable String id;
  private long arrivedMillis;
  private long heldBytes;
  private long parkedBytes;
  private boolean abandoned;
  private @Nullable Runnable onAbandon;

  HttpCall(Connection connection, RequestHead head, MemoryBudget budget) {
    this.connection = connection;
    this.head = head;
    this.budget = budget;
  }

  /** Names the call in its answer and in the log. */
  public String id() {
    if (id == null) id = newId();
    return id;
  }

  public static String newId() {
    var random = ThreadLocalRandom.current();
    return new UUID(random.nextLong(), random.nextLong()).toString();
  }

  public String method() {
    return head.method();
  }

  /** As it was sent, not decoded. */
  public String path() {
    return head.path();
  }

  /** As it was sent, not decoded. Empty if there is none. */
  public String query() {
    return head.query();
  }

  /** Whether the call came over TLS. */
  public boolean isEncrypted() {
    return connection.isEncrypted();
  }

  public RequestHead headers() {
    return head;
  }

  /** The array is this call's alone, so a parser may decode it in place. */
  public Bytes body() {
    return Bytes.wrap(body, 0, size);
  }

  /** The earliest that its last byte can have reached this machine, by the cluster clock. */
  public long arrivedMillis() {
    return arrivedMillis;
  }

  /** What the call counts as in the node's budget until it is answered. */
  public long heldBytes() {
    return heldBytes;
  }

  /** What its answer counts as in the node's budget, until the client has read it. */
  public AnswerCharge answer() {
    return connection.answer();
  }

  /** Whether the connection has closed, so that nobody will read the answer. */
  public boolean isAbandoned() {
    return abandoned;
  }

  /** Replaces any earlier task. */
  public void onAbandon(Runnable task) {
    onAbandon = task;
  }

  /** Keeps the connection open that much longer for the answer. */
  public void extendDeadline(long millis) {
    if (!abandoned) connection.extendDeadline(millis);
  }

  /** Its signature is good, so its connection is no longer among the first to give way. */
  public void markSigned(long account) {
    answer().chargeTo(account);
    if (!abandoned) connection.markSigned();
  }

  /**
   * Counts the connection there, and nowhere else, for as long as it is open. If that makes too
   * many, the answer closes it instead. A proxy's next call on it may be anyone's, so neither
   * refusing the call nor closing an idle connection would be safe.
   */
  public void countConnection(AtomicInteger open, int max) {
    if (!abandoned) connection.countIn(open, max);
  }

  /** Whether its tenant may have one more call that waits for seconds. Safe to repeat. */
  public boolean tryPark() {
    if (parkedBytes > 0 || !budget.isScarce()) return true;
    if (!budget.tryPark(answer().account(), heldBytes)) return false;
    parkedBytes = heldBytes;
    return true;
  }

  /** Gives the memory back early, for a call that is going to be refused. */
  public void discardBody() {
    body = NO_BODY;
    size = 0;
    release();
  }

  public void respond(Response response) {
    release();
    if (abandoned) answer().release();
    else connection.respond(response);
  }

  /**
   * Adds to the body, unless the budget is spent. Memory is taken as bytes arrive, not as they are
   * announced, so that a sender has to pay for what it pins.
   */
  boolean append(ByteBuf in, int start, int count, int maxBytes) {
    int capacity =
        size + count <= body.length ? body.length : Math.min(2 * (size + count), maxBytes);
    long moreBytes = OVERHEAD_BYTES + head.sizeBytes() + (long) BODY_COPIES * capacity - heldBytes;
    if (moreBytes > 0 && !budget.tryHold(moreBytes)) return false;
    heldBytes += moreBytes;
    if (capacity > body.length) body = Arrays.copyOf(body, capacity);
    in.getBytes(start, body, size, count);
    size += count;
    return true;
  }

  void arrivedAt(long millis) {
    arrivedMillis = millis;
  }

  void abandon() {
    abandoned = true;
    if (onAbandon != null) onAbandon.run();
  }

  void release() {
    budget.release(heldBytes);
    heldBytes = 0;
    if (parkedBytes > 0) budget.unpark(answer().account(), parkedBytes);
    parkedBytes = 0;
  }
}
