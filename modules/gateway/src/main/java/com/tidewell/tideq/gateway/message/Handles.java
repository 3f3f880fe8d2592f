package com.tidewell.tideq.gateway.message;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.gateway.auth.Crypto;
import java.security.MessageDigest;
import java.util.Base64;
import javax.crypto.Mac;
import org.jspecify.annotations.Nullable;

/**
 * Receipts, page tokens and task handles: a kind, some fields and a MAC, in URL-safe base64. Each
 * names the subject or account that it is for, which its reader must compare with the request's.
 */
public final class Handles {
  private static final int MAC_BYTES = 12;
  private static final int MAX_LENGTH = 256;
  private static final Base64.Encoder BASE64 = Base64.getUrlEncoder().withoutPadding();

  /** Stored by ordinal, so new kinds go at the end. */
  public enum Kind {
    RECEIPT,
    MESSAGE_PAGE,
    QUEUE_PAGE,
    MOVE_TASK
  }

  private final Mac mac;

  public Handles(Bytes clusterSecret) {
    mac = Crypto.hmac(Crypto.derive(clusterSecret, "handles"));
  }

  public String seal(Kind kind, Encodable fields) {
    return withMac(new Encoder(64).choice(kind).value(fields).toBytes());
  }

  /** The fields, or null unless this cluster sealed exactly this text as that kind. */
  public @Nullable Decoder open(Kind kind, String handle) {
    if (handle.length() > MAX_LENGTH) return null;
    byte[] bytes;
    try {
      bytes = Base64.getUrlDecoder().decode(handle);
    } catch (IllegalArgumentException _) {
      return null;
    }
    if (bytes.length <= MAC_BYTES) return null;
    var content = Bytes.wrap(bytes, 0, bytes.length - MAC_BYTES);
    // Texts are compared, not MACs, as base64 has several spellings for the same bytes.
    if (!MessageDigest.isEqual(withMac(content).getBytes(ISO_8859_1), handle.getBytes(ISO_8859_1)))
      return null;
    var fields = new Decoder(content);
    return fields.choice(Kind.values()) == kind ? fields : null;
  }

  private String withMac(Bytes content) {
    byte[] sealed = new byte[content.length() + MAC_BYTES];
    content.asBuffer().get(sealed, 0, content.length());
    System.arraycopy(Crypto.sign(mac, content), 0, sealed, content.length(), MAC_BYTES);
    return BASE64.encodeToString(sealed);
  }
}
