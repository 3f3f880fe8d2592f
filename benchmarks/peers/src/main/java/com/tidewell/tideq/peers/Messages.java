package com.tidewell.tideq.peers;

import static java.util.Objects.requireNonNull;

import com.tidewell.tideq.bench.Bodies;
import com.tidewell.tideq.bench.Part;
import com.tidewell.tideq.bench.Traffic;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Recorder;

/** Every message of a run: its queue, its body, and how far it has come. Safe to share. */
final class Messages {
  /** Distinct messages since the start, except that duplicates and errors count each event. */
  record Counts(
      long sent,
      long acknowledged,
      long received,
      long completed,
      long duplicates,
      long changed,
      long errors) {}

  private static final long SEED = 1;
  private static final int ERRORS_SHOWN = 5;
  private static final int ACKNOWLEDGED = 1;
  private static final int RECEIVED = 2;
  private static final int DELETED = 4;

  final Traffic traffic;
  final Recorder sendMicros = new Recorder(3);
  final Recorder sendToReceiveMicros = new Recorder(3);

  /** Gains a permit for every message completed. */
  final Semaphore window = new Semaphore(0);

  /** Set once a server has been killed: drivers then resend, and expect errors. */
  volatile boolean failingOver;

  private final Options options;
  private final Bodies bodies;
  private final AtomicIntegerArray states;
  private final long[] dueNanos;
  private final AtomicInteger nextId = new AtomicInteger();
  private final LongAdder acknowledged = new LongAdder();
  private final LongAdder received = new LongAdder();
  private final LongAdder completed = new LongAdder();
  private final LongAdder duplicates = new LongAdder();
  private final LongAdder changed = new LongAdder();
  private final AtomicLong errors = new AtomicLong();

  Messages(Options options) {
    this.options = options;
    traffic = new Traffic(SEED, options.queues, 1, 1, Part.WHOLE);
    bodies = new Bodies(SEED, Bodies.Kind.RANDOM, options.sizeBytes, 0, Bodies.MAX_BYTES);
    // Each generator thread may pass the limit by one batch.
    dueNanos = new long[options.maxMessages + Generator.THREADS * options.batch];
    states = new AtomicIntegerArray(dueNanos.length);
  }

  /** Takes a batch's worth of IDs, and returns the first. */
  int begin(long due) {
    int first = nextId.getAndAdd(options.batch);
    Arrays.fill(dueNanos, first, first + options.batch, due);
    return first;
  }

  boolean limitReached() {
    return nextId.get() >= options.maxMessages;
  }

  long unacknowledged() {
    return nextId.get() - acknowledged.sum();
  }

  /** The first sends visit each queue once, so that no timed phase includes lazy start-up. */
  int queueOf(int id) {
    int send = id / options.batch;
    return send < options.queues ? send : traffic.queueOf(send);
  }

  /** How many of {@code total} things a queue deserves by its traffic; at least one. */
  int allotment(int queue, int total) {
    return (int) Math.ceil(traffic.shareOf(queue) * total);
  }

  byte[] body(int id) {
    var body = ByteBuffer.allocate(options.sizeBytes);
    bodies.write(body, new Bodies.Label(id, 0));
    return body.array();
  }

  /** Returns the ID in a delivered body, and checks the rest of it. */
  int identify(byte[] body) {
    int id = Math.toIntExact(requireNonNull(bodies.label(body, 0), "a body has no label").id());
    if (!Arrays.equals(body, body(id))) {
      changed.increment();
    }
    return id;
  }

  void acknowledged(int id) {
    int before = mark(id, ACKNOWLEDGED);
    if ((before & ACKNOWLEDGED) == 0) {
      sendMicros.recordValue(microsSinceDue(id));
      acknowledged.increment();
      completeIf((before & DELETED) != 0);
    }
  }

  void received(int id) {
    if ((mark(id, RECEIVED) & RECEIVED) == 0) {
      sendToReceiveMicros.recordValue(microsSinceDue(id));
      received.increment();
    } else {
      duplicates.increment();
    }
  }

  /** A delete can be confirmed before its send is. A message counts only when both are. */
  void deleted(int id) {
    completeIf((mark(id, DELETED) & (ACKNOWLEDGED | DELETED)) == ACKNOWLEDGED);
  }

  void error(Object what) {
    if (errors.incrementAndGet() <= ERRORS_SHOWN) {
      System.err.println("error: " + what);
    }
  }

  /** For what is normal after a kill. */
  void errorUnlessFailingOver(Object what) {
    if (!failingOver) {
      error(what);
    }
  }

  Counts counts() {
    return new Counts(
        nextId.get(),
        acknowledged.sum(),
        received.sum(),
        completed.sum(),
        duplicates.sum(),
        changed.sum(),
        errors.get());
  }

  private void completeIf(boolean whole) {
    if (whole) {
      completed.increment();
      window.release();
    }
  }

  private int mark(int id, int flag) {
    return states.getAndAccumulate(id, flag, (a, b) -> a | b);
  }

  private long microsSinceDue(int id) {
    return Math.max(0, System.nanoTime() - dueNanos[id]) / 1000;
  }
}
