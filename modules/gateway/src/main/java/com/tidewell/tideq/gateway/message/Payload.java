package com.tidewell.tideq.gateway.message;

import static com.tidewell.tideq.api.Payloads.COMPRESSED;
import static com.tidewell.tideq.api.Payloads.MD5_BYTES;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.MalformedException;
import java.util.HexFormat;
import java.util.List;

/**
 * All that is stored of a message. Text that the sender did not give is empty.
 *
 * @param bodyMd5 worked out once, at the send, and returned with every receive
 * @param sender the account that sent it
 */
public record Payload(
    Bytes bodyMd5,
    long sentWallMillis,
    long sender,
    String groupId,
    String dedupId,
    String traceHeader,
    List<Attribute> attributes,
    Bytes body) {
  /** The first byte says which form the body has. */
  private static final int PLAIN = 1;

  /** Enough for the fixed fields and the encoder's own reserve, so that the body is copied once. */
  private static final int FIXED_BYTES = 64;

  public Bytes encode() {
    var block = Compression.shrink(body);
    var stored = block == null ? body : block;
    int expected =
        FIXED_BYTES + groupId.length() + dedupId.length() + traceHeader.length() + stored.length();
    for (var attribute : attributes) expected += attribute.sizeBytes() + 8;
    var out = new Encoder(expected).u8(block == null ? PLAIN : COMPRESSED);
    out.raw(bodyMd5).number(sentWallMillis).number(sender);
    out.text(groupId).text(dedupId).text(traceHeader).list(attributes);
    if (block != null) out.number(body.length());
    return out.raw(stored).toBytes();
  }

  /** The body lasts only until this thread encodes or decodes another payload. */
  public static Payload decode(Bytes stored) {
    var in = new Decoder(stored);
    int format = in.u8();
    if (format != PLAIN && format != COMPRESSED)
      throw new MalformedException("unknown payload format " + format);
    return new Payload(
        in.raw(MD5_BYTES),
        in.number(),
        in.number(),
        in.text(),
        in.text(),
        in.text(),
        in.list(Attribute::decode),
        format == PLAIN ? in.rest() : expandedBody(in));
  }

  private static Bytes expandedBody(Decoder in) {
    long bodyBytes = in.number();
    return Compression.expand(in.rest(), bodyBytes);
  }

  public static String hex(Bytes digest) {
    return HexFormat.of()
        .formatHex(digest.array(), digest.offset(), digest.offset() + digest.length());
  }
}
