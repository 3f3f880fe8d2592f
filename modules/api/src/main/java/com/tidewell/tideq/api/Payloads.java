package com.tidewell.tideq.api;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.MalformedException;

/** What a shard learns from the gateway's payloads: how large they become, and under which key. */
public final class Payloads {
  /** The first byte of a payload whose body is its length, and then an LZ4 block. */
  public static final int COMPRESSED = 2;

  /** The same, where what was compressed is the body with the escapes of a JSON string. */
  public static final int COMPRESSED_ESCAPED = 3;

  /** Another payload, encrypted. The next four bytes say by how much that one grows. */
  public static final int ENCRYPTED = 4;

  /**
   * Another payload, which is shown as a topic's notification in JSON. The topic's subject and the
   * message's serial number there come first, in eight bytes each.
   */
  public static final int NOTIFICATION = 5;

  /** A number that names a loss of the catalog, and a plain payload. From version 9, encrypted. */
  public static final int AFTER_LOSS = 6;

  /**
   * From version 9, a first byte with this bit is that of a payload that leaves out what it can do
   * without. Its lowest two bits are the form of the body, and the next three say what is left out.
   */
  public static final int LEAN = 0x80;

  public static final int BODY_FORM = 0x03;

  /** The body is so short that a receive works it out again. */
  public static final int WITHOUT_MD5 = 0x04;

  /** It is the account for which the payload is encrypted. */
  public static final int WITHOUT_SENDER = 0x08;

  /** It has no group, dedup ID, trace header or attribute. */
  public static final int WITHOUT_LABELS = 0x10;

  /** Where an encrypted payload has its master key's ID. */
  public static final int KEY_ID_AT = 21;

  public static final int MD5_BYTES = 16;

  /** The most that a notification's markup takes, with that of ten attributes. */
  private static final int MARKUP_BYTES = 1 << 10;

  private static final int MAX_BODY_BYTES = 1 << 20;
  private static final int TEXTS = 3;
  private static final int FIELDS_PER_ATTRIBUTE = 3;

  private Payloads() {}

  public static Bytes notification(long topicSubject, long serial, Bytes payload) {
    var out = new Encoder(1 + 2 * Long.BYTES + payload.length());
    return out.u8(NOTIFICATION).fixed64(topicSubject).fixed64(serial).raw(payload).toBytes();
  }

  /** What the message counts as in an {@link Allowance}. */
  public static int allowanceFor(Bytes payload) {
    return allowanceFor(new Decoder(payload));
  }

  /** The same, for all that is left in the decoder, which it moves. */
  public static int allowanceFor(Decoder payload) {
    return Allowance.bytesFor(expandedBytes(payload));
  }

  /** The size of all that is left in the decoder, with its body expanded. */
  public static int expandedBytes(Decoder in) {
    int length = in.remaining();
    int format = length == 0 ? 0 : in.u8();
    if (format == NOTIFICATION && in.remaining() > 2 * Long.BYTES) return notificationBytes(in);
    if (format == ENCRYPTED && in.remaining() >= Integer.BYTES)
      return length + Math.clamp(in.fixed32(), 0, MAX_BODY_BYTES);
    try {
      if (format == AFTER_LOSS) {
        var _ = in.number();
        format = in.u8();
      }
      int form = bodyForm(format);
      if (form != COMPRESSED && form != COMPRESSED_ESCAPED) return length;
      if (!leavesOut(format, WITHOUT_MD5)) in.skip(MD5_BYTES);
      var _ = in.number();
      if (!leavesOut(format, WITHOUT_SENDER)) {
        var _ = in.number();
      }
      if (!leavesOut(format, WITHOUT_LABELS)) {
        skipFields(in, TEXTS);
        skipFields(in, FIELDS_PER_ATTRIBUTE * in.number());
      }
      int bodyBytes = Math.clamp(in.number(), 0, MAX_BODY_BYTES);
      return length + Math.max(0, bodyBytes - in.remaining());
    } catch (MalformedException _) {
      // No gateway will expand it either.
      return length;
    }
  }

  /** Takes a plain payload's first byte. */
  public static int bodyForm(int format) {
    return (format & LEAN) == 0 ? format : format & BODY_FORM;
  }

  public static boolean leavesOut(int format, int without) {
    return (format & LEAN) != 0 && (format & without) != 0;
  }

  /** Returns false if it has none. */
  static boolean skipToKeyId(Decoder in) {
    int wrapping = 1 + 2 * Long.BYTES;
    if (in.remaining() > wrapping && in.array()[in.position()] == NOTIFICATION) in.skip(wrapping);
    if (in.remaining() < KEY_ID_AT + Integer.BYTES || in.array()[in.position()] != ENCRYPTED)
      return false;
    in.skip(KEY_ID_AT);
    return true;
  }

  /** Escapes double a text at worst, and nothing is published that they would make too long. */
  private static int notificationBytes(Decoder in) {
    in.skip(2 * Long.BYTES);
    int bytes = in.array()[in.position()] == NOTIFICATION ? in.remaining() : expandedBytes(in);
    return Math.max(bytes, Math.min(2 * bytes, MAX_BODY_BYTES)) + MARKUP_BYTES;
  }

  private static void skipFields(Decoder in, long count) {
    for (long i = 0; i < count; i++) in.skip(in.smallNumber());
  }
}
