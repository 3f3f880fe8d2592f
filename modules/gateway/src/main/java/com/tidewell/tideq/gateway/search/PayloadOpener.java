package com.tidewell.tideq.gateway.search;

import com.tidewell.tideq.base.ArrayPool;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.gateway.encryption.Keyring;
import com.tidewell.tideq.gateway.encryption.PayloadCipher;
import com.tidewell.tideq.gateway.message.Attributes;
import com.tidewell.tideq.gateway.message.Compression;
import com.tidewell.tideq.gateway.message.MessageIds;
import com.tidewell.tideq.gateway.message.Payload;
import com.tidewell.tideq.gateway.topic.Notification;
import com.tidewell.tideq.gateway.wire.JsonUnescaper;
import java.util.ArrayList;
import java.util.List;

/** Turns stored payloads into what a receive would show, for a restore. One thread may use it. */
public final class PayloadOpener {
  /** A binary value is in base64. */
  public record Attribute(String name, String type, boolean isBinary, String value) {}

  /** The group and the trace header are empty if it has none. */
  public record Shown(String body, String group, String traceHeader, List<Attribute> attributes) {}

  private static final int POOL_BYTES = 1 << 20;

  private final PayloadCipher cipher;
  private final MessageIds ids;
  private final Payload payload = new Payload(new Compression());
  private final Notification notification = new Notification(new ArrayPool(POOL_BYTES));
  private final JsonUnescaper unescaper = new JsonUnescaper();
  private final Encoder decrypted = new Encoder(0);
  private final Encoder expanded = new Encoder(0);

  public PayloadOpener(Keyring keyring, MessageIds ids) {
    cipher = new PayloadCipher(keyring);
    this.ids = ids;
  }

  /** Throws {@link SqsException} if its master key is missing. */
  public Shown open(Bytes stored) {
    var in = new Decoder(stored);
    var published = PayloadMatcher.placeOf(in);
    try {
      if (PayloadCipher.isEncrypted(in)) {
        var _ = cipher.decrypt(in, decrypted);
        in.borrow(decrypted);
      }
      payload.read(in, expanded);
      if (published != null)
        notification.wrap(
            payload,
            (out, fifo) -> ids.writeIdentity(out, published.subject(), published.serial(), fifo));
      var attributes = new ArrayList<Attribute>();
      for (var each = new Attributes().open(payload.attributes); each.next(); ) {
        if (Notification.isReserved(each.name())) continue;
        String type = each.type().toString();
        attributes.add(
            new Attribute(
                each.name().toString(),
                type,
                type.startsWith("Binary"),
                each.shownValue().toString()));
      }
      var body =
          published != null || payload.escapedBody.isEmpty()
              ? payload.body
              : unescaper.unescape(expanded, payload.body);
      return new Shown(
          body.toString(), payload.groupId.toString(), payload.traceHeader.toString(), attributes);
    } finally {
      notification.release();
      payload.clear();
    }
  }
}
