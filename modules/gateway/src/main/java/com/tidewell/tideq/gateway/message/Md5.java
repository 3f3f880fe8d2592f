package com.tidewell.tideq.gateway.message;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.gateway.http.Hex;
import com.tidewell.tideq.gateway.http.Words;
import com.tidewell.tideq.gateway.wire.Output;

/** A reusable place for a digest that SDKs check. It may be empty. */
public final class Md5 implements Encodable {
  private static final int HEX_DIGITS = 32;

  private boolean present;
  private long high;
  private long low;

  public void set(byte[] digest) {
    present = true;
    high = Long.reverseBytes(Words.get(digest, 0));
    low = Long.reverseBytes(Words.get(digest, Long.BYTES));
  }

  public void set(Md5 other) {
    present = other.present;
    high = other.high;
    low = other.low;
  }

  public long prefetch() {
    return high;
  }

  public boolean isEmpty() {
    return !present;
  }

  public void clear() {
    present = false;
  }

  /** An empty one is left out. */
  public void write(Output out, String name) {
    if (!present) return;
    hex(out.beginText(name));
    out.endText(name);
  }

  @Override
  public void encode(Encoder out) {
    out.fixed64(high).fixed64(low);
  }

  public void encodeAsText(Encoder out) {
    out.number(present ? HEX_DIGITS : 0);
    if (present) hex(out);
  }

  void read(Decoder in) {
    present = true;
    high = in.fixed64();
    low = in.fixed64();
  }

  private void hex(Encoder out) {
    hex(out, high);
    hex(out, low);
  }

  private static void hex(Encoder out, long half) {
    int at = out.extend(2 * Long.BYTES);
    Words.set(out.array(), at, Hex.digits((int) (half >>> Integer.SIZE)));
    Words.set(out.array(), at + Long.BYTES, Hex.digits((int) half));
  }
}
