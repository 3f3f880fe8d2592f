package com.tidewell.tideq.gateway.message;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.gateway.auth.Crypto;
import com.tidewell.tideq.gateway.auth.Hmac;
import com.tidewell.tideq.gateway.wire.Slice;
import org.jspecify.annotations.Nullable;

/**
 * Receipts, page tokens and task handles: a kind, some fields and a MAC, in URL-safe base64. Each
 * names the subject or account that it is for, which its reader must compare with the request's.
 */
public final class Handles {
  private static final int MAC_BYTES = 12;
  private static final int MAX_LENGTH = 256;

  /** Stored by ordinal, so new kinds go at the end. */
  public enum Kind {
    RECEIPT,
    MESSAGE_PAGE,
    QUEUE_PAGE,
    MOVE_TASK,
    REVISION
  }

  private static final Kind[] KINDS = Kind.values();

  private final Hmac mac;
  private final Encoder content = new Encoder(MAX_LENGTH);
  private final Decoder fields = new Decoder();

  public Handles(Bytes clusterSecret) {
    mac = new Hmac(Crypto.derive(clusterSecret, "handles"));
  }

  public void writeReceipt(Encoder out, long subject, long sequence, long claim) {
    begin(Kind.RECEIPT).number(subject).number(sequence).number(claim);
    finish(out);
  }

  public String seal(Kind kind, Encodable values) {
    begin(kind).value(values);
    var text = new Encoder(MAX_LENGTH);
    finish(text);
    return text.toBytes().asUtf8();
  }

  /**
   * The fields, or null unless this cluster sealed exactly this text as that kind. They last until
   * the next handle is sealed or opened.
   */
  public @Nullable Decoder open(Kind kind, Slice handle) {
    content.clear();
    if (handle.length() > MAX_LENGTH || !UrlBase64.decode(handle, content)) return null;
    int length = content.size() - MAC_BYTES;
    if (length <= 0) return null;
    byte[] expected = mac.sign(content.array(), 0, length);
    int differences = 0; // Its time must not tell how much of a guess was right.
    for (int i = 0; i < MAC_BYTES; i++) differences |= expected[i] ^ content.array()[length + i];
    if (differences != 0) return null;
    return fields.borrow(content.array(), 0, length).choice(KINDS) == kind ? fields : null;
  }

  /** The same, with fields that last. */
  public @Nullable Decoder open(Kind kind, String handle) {
    var opened = open(kind, Slice.utf8(handle));
    return opened == null ? null : new Decoder(opened.rest());
  }

  private Encoder begin(Kind kind) {
    content.clear();
    return content.choice(kind);
  }

  private void finish(Encoder out) {
    content.raw(mac.sign(content.array(), 0, content.size()), 0, MAC_BYTES);
    UrlBase64.encode(content, out);
  }
}
