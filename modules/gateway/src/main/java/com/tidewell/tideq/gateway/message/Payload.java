package com.tidewell.tideq.gateway.message;

import static com.tidewell.tideq.api.Payloads.AFTER_LOSS;
import static com.tidewell.tideq.api.Payloads.COMPRESSED;
import static com.tidewell.tideq.api.Payloads.COMPRESSED_ESCAPED;
import static com.tidewell.tideq.api.Payloads.LEAN;
import static com.tidewell.tideq.api.Payloads.WITHOUT_LABELS;
import static com.tidewell.tideq.api.Payloads.WITHOUT_MD5;
import static com.tidewell.tideq.api.Payloads.WITHOUT_SENDER;
import static com.tidewell.tideq.api.Payloads.leavesOut;

import com.tidewell.tideq.api.Payloads;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.MalformedException;
import com.tidewell.tideq.gateway.encryption.MasterKey;
import com.tidewell.tideq.gateway.encryption.PayloadCipher;
import com.tidewell.tideq.gateway.settings.Limits;
import com.tidewell.tideq.gateway.wire.Slice;

/**
 * A reusable view of all that is stored of a message, over a request's bytes or a reply's. What the
 * sender did not give is empty.
 */
public final class Payload implements Encodable {
  /** The first byte says which form the body has. */
  private static final int PLAIN = 1;

  /** The longest body whose digest is not stored. It takes half a microsecond to work out. */
  private static final int SHORT_BODY_BYTES = 256;

  private static final int FIELDS_PER_ATTRIBUTE = 3;

  /** Enough for the fixed fields and LZ4's worst case on a small body. */
  private static final int FIXED_BYTES = 128 + PayloadCipher.OVERHEAD_BYTES;

  /** Worked out at the send. A lean payload of a short body is read without it. */
  public final Md5 bodyMd5 = new Md5();

  public final Slice groupId = new Slice();
  public final Slice dedupId = new Slice();
  public final Slice traceHeader = new Slice();

  /** In the form that {@link Attributes} reads. */
  public final Slice attributes = new Slice();

  public final Slice body = new Slice();

  /**
   * The body as its sender escaped it for JSON, or empty. Most receivers want just that, so it is
   * what is compressed, and a payload that is read then has no other body.
   */
  public final Slice escapedBody = new Slice();

  public long sentWallMillis;

  /** The account that sent it, unless {@link #isFromOwner}. */
  public long sender;

  /** Whether one that has been read was sent by the account that it was encrypted for. */
  public boolean isFromOwner;

  /** See {@code Admin#lossMark}. Only an encrypted payload keeps it. */
  public long lossMark;

  private final Compression compression;

  public Payload(Compression compression) {
    this.compression = compression;
  }

  /** About what {@link #encode} needs while it works. */
  public int roomBytes() {
    int texts = groupId.length() + dedupId.length() + traceHeader.length();
    int bodyBytes = keepsEscapes() ? escapedBody.length() : body.length();
    return FIXED_BYTES + texts + attributes.length() + bodyBytes + bodyBytes / 255;
  }

  /** The body is compressed straight into the output. */
  @Override
  public void encode(Encoder out) {
    var _ = encodePlain(out, true);
  }

  /** The same, and then encrypted where it lies, under that account's key. */
  public void encrypt(Encoder out, PayloadCipher cipher, MasterKey master, long account) {
    int header = out.size();
    cipher.begin(out, master, account);
    int text = out.size();
    if (lossMark != 0) out.u8(AFTER_LOSS).number(lossMark);
    cipher.finish(out, header, text, encodePlain(out, sender != account));
  }

  /** Returns the end of its head, which holds all but the body, and that or its digest. */
  private int encodePlain(Encoder out, boolean needsSender) {
    int formatAt = out.size();
    int format = leanFormat(needsSender);
    out.u8(0);
    if (!leavesOut(format, WITHOUT_MD5)) out.value(bodyMd5);
    out.number(sentWallMillis);
    if (!leavesOut(format, WITHOUT_SENDER)) out.number(sender);
    if (!leavesOut(format, WITHOUT_LABELS)) {
      out.value(groupId).value(dedupId).value(traceHeader);
      if (attributes.isEmpty()) out.number(0);
      else out.raw(attributes.array(), attributes.start(), attributes.length());
    }
    int bodyStart = out.size();
    int form = encodeBody(out);
    out.array()[formatAt] = (byte) (format | form);
    return leavesOut(format, WITHOUT_MD5) ? out.size() : bodyStart;
  }

  private int leanFormat(boolean needsSender) {
    boolean hasLabels =
        !groupId.isEmpty() || !dedupId.isEmpty() || !traceHeader.isEmpty() || !attributes.isEmpty();
    return LEAN
        | (body.length() > SHORT_BODY_BYTES ? 0 : WITHOUT_MD5)
        | (needsSender ? 0 : WITHOUT_SENDER)
        | (hasLabels ? 0 : WITHOUT_LABELS);
  }

  /** Returns the form that it has taken. */
  private int encodeBody(Encoder out) {
    boolean escaped = keepsEscapes();
    if (compression.shrink(escaped ? escapedBody : body, body.length(), out))
      return escaped ? COMPRESSED_ESCAPED : COMPRESSED;
    out.raw(body.array(), body.start(), body.length());
    return PLAIN;
  }

  /** Points at all that is left of the input. A compressed body is expanded into the room. */
  public void read(Decoder in, Encoder room) {
    int format = in.u8();
    lossMark = 0;
    if (format == AFTER_LOSS) {
      lossMark = in.number();
      format = in.u8();
    }
    int form = Payloads.bodyForm(format);
    if (form < PLAIN || form > COMPRESSED_ESCAPED)
      throw new MalformedException("unknown payload format " + format);
    clear();
    if (leavesOut(format, WITHOUT_MD5)) bodyMd5.clear();
    else bodyMd5.read(in);
    sentWallMillis = in.number();
    isFromOwner = leavesOut(format, WITHOUT_SENDER);
    sender = isFromOwner ? 0 : in.number();
    if (!leavesOut(format, WITHOUT_LABELS)) readLabels(in);
    if (form == PLAIN) {
      int length = in.remaining();
      body.set(in.array(), in.take(length), length);
    } else {
      Compression.expand(in, room);
      (form == COMPRESSED ? body : escapedBody).set(room);
    }
  }

  private void readLabels(Decoder in) {
    groupId.read(in);
    dedupId.read(in);
    traceHeader.read(in);
    int start = in.position();
    long fields = (long) FIELDS_PER_ATTRIBUTE * in.smallNumber();
    for (long i = 0; i < fields; i++) in.skip(in.smallNumber());
    attributes.set(in.array(), start, fields == 0 ? 0 : in.position() - start);
  }

  /** Lets go of the bytes that it views. */
  public void clear() {
    groupId.clear();
    dedupId.clear();
    traceHeader.clear();
    attributes.clear();
    body.clear();
    escapedBody.clear();
  }

  /** A message counts in an allowance with its escapes, so they may add only so much. */
  private boolean keepsEscapes() {
    return !escapedBody.isEmpty()
        && escapedBody.length() - body.length() <= body.length() / 3
        && escapedBody.length() + attributes.length() <= Limits.MAX_MESSAGE_BYTES;
  }
}
