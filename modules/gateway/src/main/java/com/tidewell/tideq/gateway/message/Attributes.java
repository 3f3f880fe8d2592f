package com.tidewell.tideq.gateway.message;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.gateway.auth.Digest;
import com.tidewell.tideq.gateway.wire.MapShape;
import com.tidewell.tideq.gateway.wire.Output;
import com.tidewell.tideq.gateway.wire.Slice;
import java.util.Arrays;
import java.util.Base64;
import java.util.function.Predicate;

/**
 * A cursor over a message's attributes in their stored form: a count, and then each name, type and
 * value, sorted by name as their digest needs. A value is UTF-8, or raw bytes if its type is
 * Binary.
 */
public final class Attributes {
  public static final Predicate<Slice> ALL = _ -> true;

  private final Decoder in = new Decoder();
  private final Slice name = new Slice();
  private final Slice type = new Slice();
  private final Slice value = new Slice();
  private final Digest md5 = Digest.md5();
  private final Md5 shownMd5 = new Md5();
  private final Encoder small = new Encoder(Integer.BYTES + 1);
  private int left;

  /** No bytes at all stand for no attributes. */
  @CanIgnoreReturnValue
  public Attributes open(Slice stored) {
    left =
        stored.isEmpty()
            ? 0
            : in.borrow(stored.array(), stored.start(), stored.length()).smallNumber();
    return this;
  }

  /** Moves to the first attribute or the next, and returns whether there is one. */
  public boolean next() {
    if (left <= 0) return false;
    left--;
    name.read(in);
    type.read(in);
    value.read(in);
    return true;
  }

  public Slice name() {
    return name;
  }

  public Slice type() {
    return type;
  }

  public Slice value() {
    return value;
  }

  /** A binary value is in base64. */
  public Slice shownValue() {
    if (!isBinary(type)) return value;
    byte[] raw = Arrays.copyOfRange(value.array(), value.start(), value.end());
    return Slice.of(Base64.getEncoder().encode(raw));
  }

  /** Works out the digest of those whose names are wanted, and returns whether there are any. */
  @CanIgnoreReturnValue
  public boolean digest(Slice stored, Predicate<Slice> wanted, Md5 into) {
    into.clear();
    boolean any = false;
    for (open(stored); next(); ) {
      if (!wanted.test(name)) continue;
      any = true;
      hashWithLength(name);
      hashWithLength(type);
      small.u8(isBinary(type) ? 2 : 1);
      hashWithLength(value);
    }
    if (any) into.set(md5.finish(small.array(), 0, 0));
    return any;
  }

  /** Shows those whose names are wanted, and their digest. */
  public void write(Output out, Slice stored, Predicate<Slice> wanted) {
    if (stored.isEmpty() || !digest(stored, wanted, shownMd5)) return;
    shownMd5.write(out, "MD5OfMessageAttributes");
    out.beginMap(MapShape.MESSAGE_ATTRIBUTES);
    for (open(stored); next(); ) {
      if (!wanted.test(name)) continue;
      out.beginEntry(MapShape.MESSAGE_ATTRIBUTES, name);
      out.beginStructure(Output.VALUE);
      out.text(isBinary(type) ? "BinaryValue" : "StringValue", shownValue());
      out.text("DataType", type);
      out.endStructure(Output.VALUE);
      out.endEntry(MapShape.MESSAGE_ATTRIBUTES);
    }
    out.endMap();
  }

  static boolean isBinary(Slice type) {
    return type.hasAt(0, "Binary");
  }

  private void hashWithLength(Slice field) {
    small.fixed32(field.length());
    md5.update(small.array(), 0, small.size());
    small.clear();
    md5.update(field.array(), field.start(), field.length());
  }
}
