package com.tidewell.tideq.api;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.MalformedException;
import java.util.zip.CRC32C;

/**
 * A send: a {@link CallHead}, and then its messages in the form in which the stream logs them.
 *
 * <pre>
 * | key 16 | {@link AttemptTag} | {@link SentTag}, signed | CRC32C 4 | length 4 | payload |
 * </pre>
 */
public final class SendFrame {
  private static final int CHECKSUM_AND_LENGTH_BYTES = 8;

  private SendFrame() {}

  /** Writes one send after another. The call is complete after each message. */
  public static final class Writer {
    private final CRC32C checksum = new CRC32C();
    private int start;
    private int count;

    /** See {@link CallHead#isNamed}. */
    public void begin(Encoder out, boolean isNamed) {
      start = out.size();
      count = 0;
      CallHead.writeOfSends(out, CallKind.SEND, isNamed);
    }

    /** The payload encodes itself straight into the call. */
    public void add(
        Encoder out, long keyHigh, long keyLow, long attempt, long tag, Encodable payload) {
      AttemptTag.encode(out.fixed64(keyHigh).fixed64(keyLow), attempt);
      int checksumAt = out.signed(tag).extend(CHECKSUM_AND_LENGTH_BYTES);
      int payloadAt = out.size();
      payload.encode(out);
      int length = out.size() - payloadAt;
      checksum.reset();
      checksum.update(out.array(), payloadAt, length);
      out.patch32(checksumAt, (int) checksum.getValue());
      out.patch32(checksumAt + Integer.BYTES, length);
      CallHead.patchCount(out, start, ++count);
    }
  }

  /** A cursor over a send's messages. */
  public static final class Reader {
    private final Decoder in = new Decoder();
    private final Decoder payload = new Decoder();
    private int left;
    private long keyHigh;
    private long keyLow;
    private long attempt;
    private long tag;

    /** Takes what follows the head, and leaves that decoder where it was. */
    @CanIgnoreReturnValue
    public Reader open(CallHead head, Decoder messages) {
      in.borrow(messages.array(), messages.position(), messages.remaining());
      left = head.count();
      return this;
    }

    /** Moves to the first message or the next, and returns whether there is one. */
    public boolean next() {
      if (left == 0) return false;
      left--;
      keyHigh = in.fixed64();
      keyLow = in.fixed64();
      attempt = AttemptTag.decode(in);
      tag = in.signed();
      if (!SentTag.isValid(tag)) throw new MalformedException("no sent message has tag " + tag);
      in.skip(Integer.BYTES);
      in.view(in.fixed32(), payload);
      return true;
    }

    /** See {@link Decoder#forget}. */
    public void forget() {
      in.forget();
      payload.forget();
    }

    public long attempt() {
      return attempt;
    }

    public long tag() {
      return tag;
    }

    /** The bytes behind the messages that have been read. */
    int remaining() {
      return in.remaining();
    }

    Call.Outgoing toRecord() {
      return new Call.Outgoing(new DedupKey(keyHigh, keyLow, attempt), tag, payload.rest());
    }
  }
}
