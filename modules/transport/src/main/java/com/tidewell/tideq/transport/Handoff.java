package com.tidewell.tideq.transport;

import com.tidewell.tideq.base.ArrayPool;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/**
 * A run of messages that one thread passes to another, or to itself, as one task.
 *
 * <pre>for each message: | purpose | node | port | length, 4 bytes | message |</pre>
 */
final class Handoff implements Runnable {
  /** What the other thread is to do with a message. */
  enum Purpose {
    /** Give it to a loop. The node is the one that sent it. */
    DELIVER,
    SEND_BULK,
    SEND_URGENT
  }

  /** About what is stored with each message. */
  static final int HEAD_BYTES = 8;

  private static final Purpose[] PURPOSES = Purpose.values();
  private static final int FIRST_BYTES = 12 << 10;

  private final Outbox source;
  private final Encoder out;
  private final Decoder in = new Decoder();
  private final Decoder message = new Decoder();
  private Outbox target;

  Handoff(Outbox source) {
    this.source = source;
    target = source;
    out = new Encoder(source.arrays());
  }

  void begin(Outbox to) {
    target = to;
    out.reserve(FIRST_BYTES);
  }

  /** On the source's thread, whose pool the memory is from. */
  void release() {
    out.release();
    in.borrow(out);
    message.borrow(out);
  }

  void add(Purpose purpose, int node, int port, Encodable content) {
    Batch.add(out.choice(purpose).number(node), port, content);
  }

  boolean isFull() {
    return out.size() >= Batch.FULL_BYTES;
  }

  /** On the target's thread. */
  @Override
  public void run() {
    if (target.equals(source)) source.seal(this);
    in.borrow(out);
    while (in.remaining() > 0) {
      var purpose = in.choice(PURPOSES);
      int node = in.smallNumber();
      int port = in.smallNumber();
      in.view(in.fixed32(), message);
      switch (purpose) {
        case DELIVER -> target.deliver(node, port, message);
        case SEND_BULK -> target.sendOnOwnLink(LinkKind.BULK, node, port, message);
        case SEND_URGENT -> target.sendOnOwnLink(LinkKind.URGENT, node, port, message);
      }
    }
    // A large one is not pooled, and would stay in memory for as long as its source sleeps.
    if (out.array().length <= ArrayPool.MAX_POOLED_BYTES) source.giveBack(this);
  }
}
