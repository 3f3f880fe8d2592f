package com.tidewell.tideq.api;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.MalformedException;
import org.jspecify.annotations.Nullable;

/** The reply to a receive or a get. See {@link Reply.Messages}, and {@link Message} for fields. */
public final class MessagesFrame {
  private static final Message.State[] STATES = Message.State.values();

  private MessagesFrame() {}

  public static void begin(Encoder out, int count, int neededBytes) {
    out.choice(ReplyKind.MESSAGES).number(count).number(neededBytes);
  }

  /** Takes all that is left of the payload. */
  public static void add(
      Encoder out,
      long sequence,
      long serial,
      Message.State state,
      long claim,
      int receiveCount,
      long firstReceiveWallMillis,
      Message.@Nullable Origin origin,
      long redrivenWallMillis,
      Decoder payload) {
    out.number(sequence).number(serial).choice(state).number(claim).number(receiveCount);
    out.number(firstReceiveWallMillis).number(redrivenWallMillis).bool(origin != null);
    if (origin != null) out.value(origin);
    out.number(payload.remaining()).raw(payload, payload.remaining());
  }

  /** A cursor over a reply's messages. It allocates only a dead letter's origin. */
  public static final class Reader {
    private final Decoder in = new Decoder();
    private final Decoder payload = new Decoder();
    private int count;
    private int left;
    private int neededBytes;
    private long sequence;
    private long serial;
    private Message.State state = Message.State.VISIBLE;
    private long claim;
    private int receiveCount;
    private long firstReceiveWallMillis;
    private long redrivenWallMillis;
    private Message.@Nullable Origin origin;

    /** Takes the whole reply, and leaves that decoder where it was. */
    @CanIgnoreReturnValue
    public Reader open(Decoder reply) {
      in.borrow(reply.array(), reply.position(), reply.remaining());
      count = ReplyKind.MESSAGES.open(in).smallNumber();
      if (count < 0) throw new MalformedException("a reply with " + count + " messages");
      left = count;
      neededBytes = in.smallNumber();
      return this;
    }

    public int count() {
      return count;
    }

    public int neededBytes() {
      return neededBytes;
    }

    /** Moves to the first message or the next, and returns whether there is one. */
    public boolean next() {
      if (left == 0) return false;
      left--;
      sequence = in.number();
      serial = in.number();
      state = in.choice(STATES);
      claim = in.number();
      receiveCount = in.smallNumber();
      firstReceiveWallMillis = in.number();
      redrivenWallMillis = in.number();
      origin = in.bool() ? Message.Origin.decode(in) : null;
      in.view(in.smallNumber(), payload);
      return true;
    }

    public long sequence() {
      return sequence;
    }

    public long serial() {
      return serial;
    }

    public Message.State state() {
      return state;
    }

    public long claim() {
      return claim;
    }

    public int receiveCount() {
      return receiveCount;
    }

    public long firstReceiveWallMillis() {
      return firstReceiveWallMillis;
    }

    public long redrivenWallMillis() {
      return redrivenWallMillis;
    }

    public Message.@Nullable Origin origin() {
      return origin;
    }

    /** Borrowed from the reply. The caller may read on in it, once for each message. */
    public Decoder payload() {
      return payload;
    }

    /** The bytes behind the messages that have been read. */
    int remaining() {
      return in.remaining();
    }

    Message toRecord() {
      return new Message(
          sequence,
          payload.rest(),
          state,
          claim,
          receiveCount,
          firstReceiveWallMillis,
          origin,
          redrivenWallMillis,
          serial);
    }
  }
}
