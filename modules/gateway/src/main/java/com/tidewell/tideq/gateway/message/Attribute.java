package com.tidewell.tideq.gateway.message;

import com.google.common.base.Ascii;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.gateway.auth.Crypto;
import com.tidewell.tideq.gateway.wire.Characters;
import com.tidewell.tideq.gateway.wire.Output;
import com.tidewell.tideq.gateway.wire.Params;
import com.tidewell.tideq.gateway.wire.Result;
import com.tidewell.tideq.gateway.wire.SqsError;
import com.tidewell.tideq.gateway.wire.SqsException;
import java.math.BigDecimal;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One attribute of a message. Its value is UTF-8, or raw bytes if its type is Binary. */
public record Attribute(String name, String type, Bytes value) implements Encodable, Result {
  private static final int MAX_PER_MESSAGE = 10;
  private static final int MAX_LENGTH = 256;
  private static final int MAX_DIGITS = 38;
  private static final Pattern NAME =
      Pattern.compile("(?!(?i:aws|amazon)\\.)[\\p{L}\\p{M}\\p{N}_-]+(\\.[\\p{L}\\p{M}\\p{N}_-]+)*");
  private static final Pattern TYPE = Pattern.compile("(String|Number|Binary)(\\..+)?");

  /** Reads and checks a map of attributes, and sorts them by name, as their digest needs. */
  public static List<Attribute> readAll(Params map) {
    if (map.names().isEmpty()) return List.of();
    if (map.names().size() > MAX_PER_MESSAGE) {
      throw Params.invalid(
          "MessageAttributes", "A message may have at most " + MAX_PER_MESSAGE + ".");
    }
    return map.names().stream().sorted().map(name -> read(name, map.structure(name))).toList();
  }

  /** The digest that SDKs check, or null if there are no attributes. */
  public static @Nullable String md5Hex(MessageDigest md5, List<Attribute> sorted) {
    if (sorted.isEmpty()) return null;
    var out = new Encoder(256);
    for (var attribute : sorted) {
      withLength(out, Bytes.utf8(attribute.name));
      withLength(out, Bytes.utf8(attribute.type));
      withLength(out.u8(isBinary(attribute.type) ? 2 : 1), attribute.value);
    }
    return HexFormat.of().formatHex(Crypto.digest(md5, out.toBytes()));
  }

  /** What it adds to its message's size. */
  public int sizeBytes() {
    return Bytes.utf8(name).length() + Bytes.utf8(type).length() + value.length();
  }

  /** Whether a receive that asks for this name, or pattern of names, gets it. */
  public boolean isNamedBy(String wanted) {
    if (wanted.equals("All") || wanted.equals("*")) return true;
    return wanted.endsWith(".*")
        ? name.startsWith(wanted.substring(0, wanted.length() - 2))
        : name.equals(wanted);
  }

  @Override
  public void write(Output out) {
    if (isBinary(type)) {
      out.text("BinaryValue", Base64.getEncoder().encodeToString(value.toArray()));
    } else {
      out.text("StringValue", value);
    }
    out.text("DataType", type);
  }

  @Override
  public void encode(Encoder out) {
    out.text(name).text(type).bytes(value);
  }

  static Attribute decode(Decoder in) {
    return new Attribute(in.text(), in.text(), in.bytes());
  }

  private static Attribute read(String name, Params fields) {
    if (name.length() > MAX_LENGTH || !NAME.matcher(name).matches()) {
      throw invalid(
          name,
          "has an invalid name. Use up to 256 letters, digits, '_', '-' and single inner dots, with no prefix 'AWS.' or 'Amazon.'");
    }
    String type = fields.optionalText("DataType");
    if (type == null || type.length() > MAX_LENGTH || !TYPE.matcher(type).matches()) {
      throw invalid(name, "must have the type String, Number or Binary, with an optional '.label'");
    }
    if (!fields.texts("StringListValues").isEmpty()
        || !fields.texts("BinaryListValues").isEmpty()) {
      throw invalid(name, "has a list of values, which SQS reserves but does not support");
    }
    String member = isBinary(type) ? "BinaryValue" : "StringValue";
    var value = fields.bytesOrEmpty(member);
    if (value.length() == 0) throw invalid(name, "must have a " + member + " that is not empty");
    if (isBinary(type)) return new Attribute(name, type, fromBase64(name, value));
    if (!Characters.areAllowed(value))
      throw invalid(name, "contains a character that is not allowed");
    if (type.startsWith("Number") && !isNumber(value))
      throw invalid(name, "must be a number of up to 38 digits, between 1e-128 and 1e126");
    return new Attribute(name, type, value);
  }

  private static Bytes fromBase64(String name, Bytes value) {
    try {
      return Bytes.wrap(Base64.getDecoder().decode(value.toArray()));
    } catch (IllegalArgumentException _) {
      throw invalid(name, "is not valid base64");
    }
  }

  private static boolean isNumber(Bytes value) {
    if (value.length() > MAX_LENGTH) return false;
    try {
      var number = new BigDecimal(value.asUtf8()).stripTrailingZeros();
      double size = Math.abs(number.doubleValue());
      return number.signum() == 0
          || (number.precision() <= MAX_DIGITS && size >= 1e-128 && size <= 1e126);
    } catch (NumberFormatException | ArithmeticException _) {
      return false;
    }
  }

  private static boolean isBinary(String type) {
    return type.startsWith("Binary");
  }

  private static void withLength(Encoder out, Bytes bytes) {
    out.fixed32(bytes.length()).raw(bytes);
  }

  private static SqsException invalid(String name, String problem) {
    return SqsError.INVALID_PARAMETER.because(
        "The message attribute '" + Ascii.truncate(name, 80, "...") + "' " + problem + ".");
  }
}
