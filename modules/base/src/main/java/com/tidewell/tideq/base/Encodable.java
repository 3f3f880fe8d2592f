package com.tidewell.tideq.base;

/** A value with a binary form. By convention a static {@code decode(Decoder)} reads it back. */
@FunctionalInterface
public interface Encodable {
  void encode(Encoder out);

  default Bytes toBytes() {
    var out = new Encoder(64);
    encode(out);
    return out.toBytes();
  }
}
