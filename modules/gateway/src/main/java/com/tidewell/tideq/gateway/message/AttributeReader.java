package com.tidewell.tideq.gateway.message;

import com.google.common.base.Ascii;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.gateway.wire.Characters;
import com.tidewell.tideq.gateway.wire.JsonScanner;
import com.tidewell.tideq.gateway.wire.JsonScanner.Token;
import com.tidewell.tideq.gateway.wire.Params;
import com.tidewell.tideq.gateway.wire.Slice;
import com.tidewell.tideq.gateway.wire.SqsError;
import com.tidewell.tideq.gateway.wire.SqsException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Base64;

/** Checks a request's attributes, and writes them in the stored form of {@link Attributes}. */
public final class AttributeReader {
  /** Whose rules they follow. */
  public enum Rules {
    SQS(10, SqsError.INVALID_PARAMETER),
    /** It also has arrays of numbers. With the two reserved ones, the count still fits a byte. */
    SNS(100, SqsError.SNS_INVALID_VALUE);

    private final int maxCount;
    private final SqsError error;

    Rules(int maxCount, SqsError error) {
      this.error = error;
      this.maxCount = maxCount;
    }
  }

  /** In UTF-16 units. */
  private static final int MAX_LENGTH = 256;

  private static final int MAX_DIGITS = 38;
  private static final int BASE_TYPE_BYTES = "String".length();

  /** Unicode's letters, marks and numbers, with a bit for each category. */
  private static final int NAME_CATEGORIES =
      ((1 << (Character.OTHER_NUMBER + 1)) - 1) & ~(1 << Character.UNASSIGNED);

  private final Params entry = new Params();
  private final Params reserved = new Params();
  private final Slice name = new Slice();
  private final Slice type = new Slice();
  private final Slice value = new Slice();
  private Rules rules = Rules.SQS;

  /** The entries' positions, sorted by name. */
  private final int[] sorted = new int[Rules.SNS.maxCount];

  /** Returns what they add to their message's size. If there are none, it writes nothing. */
  public int read(Params params, String member, Rules toFollow, Encoder out) {
    rules = toFollow;
    int count = 0;
    for (params.map(member, entry); entry.next(); ) count = insert(entry.position(), count);
    if (count > 0) out.number(count);
    int sizeBytes = 0;
    for (int i = 0; i < count; i++) {
      readEntry(entry.moveTo(sorted[i]));
      out.value(name).value(type).value(value);
      sizeBytes += name.length() + type.length() + value.length();
    }
    return sizeBytes;
  }

  private int insert(int position, int count) {
    entry.key(name);
    int at = count;
    for (; at > 0; at--) {
      int order = compare(entry.moveTo(sorted[at - 1]).key(value), name);
      if (order == 0) return count;
      if (order < 0) break;
    }
    if (count == rules.maxCount) {
      throw Params.invalid(
          "MessageAttributes", "A message may have at most " + rules.maxCount + ".");
    }
    System.arraycopy(sorted, at, sorted, at + 1, count - at);
    sorted[at] = position;
    return count + 1;
  }

  private void readEntry(Params fields) {
    fields.key(name);
    if (!fields.isStructure()) throw Params.wrongType(name.abridged());
    if (!isName(name)) {
      throw invalid(
          "has an invalid name. Use up to 256 letters, digits, '_', '-' and single inner dots, with no prefix 'AWS.' or 'Amazon.'");
    }
    if (!isType(fields.textOrEmpty("DataType", type)))
      throw invalid("must have the type String, Number or Binary, with an optional '.label'");
    if (fields.list("StringListValues", reserved).next()
        || fields.list("BinaryListValues", reserved).next())
      throw invalid("has a list of values, which SQS reserves but does not support");
    String member = Attributes.isBinary(type) ? "BinaryValue" : "StringValue";
    if (fields.bytesOrEmpty(member, value).isEmpty())
      throw invalid("must have a " + member + " that is not empty");
    if (Attributes.isBinary(type)) decodeBase64();
    else if (!fields.isAllowed(member)) throw invalid("contains a character that is not allowed");
    else if (type.hasAt(0, "Number")
        && !isNumber(value)
        && !(rules == Rules.SNS && type.is("Number.Array") && isArrayOfNumbers(value)))
      throw invalid("must be a number of up to 38 digits, between 1e-128 and 1e126");
  }

  private void decodeBase64() {
    try {
      byte[] raw =
          Base64.getDecoder().decode(Arrays.copyOfRange(value.array(), value.start(), value.end()));
      value.set(raw, 0, raw.length);
    } catch (IllegalArgumentException _) {
      throw invalid("is not valid base64");
    }
  }

  private SqsException invalid(String problem) {
    return rules.error.because(
        "The message attribute '"
            + Ascii.truncate(name.abridged(), 80, "...")
            + "' "
            + problem
            + ".");
  }

  /** In the order of UTF-16, which puts U+E000 to U+FFFF after all larger characters. */
  private static int compare(Slice a, Slice b) {
    int at = Arrays.mismatch(a.array(), a.start(), a.end(), b.array(), b.start(), b.end());
    if (at < 0 || at == a.length() || at == b.length()) return a.length() - b.length();
    return rank(a.at(at) & 0xFF) - rank(b.at(at) & 0xFF);
  }

  private static int rank(int b) {
    return b == 0xEE || b == 0xEF ? b + 0x10 : b;
  }

  private static boolean isName(Slice name) {
    if (hasPrefix(name, "aws.") || hasPrefix(name, "amazon.")) return false;
    int units = 0;
    int last = '.';
    for (int at = name.start(); at < name.end(); at += Characters.utf8Length(last)) {
      int c = Characters.codePointAt(name.array(), at, name.end());
      boolean inWord =
          c == '_' || c == '-' || ((NAME_CATEGORIES >>> Character.getType(c)) & 1) != 0;
      if (!inWord && (c != '.' || last == '.')) return false;
      units += Character.charCount(c);
      last = c;
    }
    return last != '.' && units <= MAX_LENGTH;
  }

  private static boolean hasPrefix(Slice name, String lowerCase) {
    if (name.length() < lowerCase.length()) return false;
    for (int i = 0; i < lowerCase.length(); i++) {
      if (Ascii.toLowerCase((char) name.at(i)) != lowerCase.charAt(i)) return false;
    }
    return true;
  }

  /** A label is any text within one line. */
  private static boolean isType(Slice type) {
    if (!type.hasAt(0, "String") && !type.hasAt(0, "Number") && !Attributes.isBinary(type))
      return false;
    if (type.length() == BASE_TYPE_BYTES) return true;
    int units = 0;
    for (int at = type.start(); at < type.end(); ) {
      int c = Characters.codePointAt(type.array(), at, type.end());
      if (c == '\n' || c == '\r' || c == 0x85 || c == 0x2028 || c == 0x2029) return false;
      units += Character.charCount(c);
      at += Characters.utf8Length(c);
    }
    return type.at(BASE_TYPE_BYTES) == '.' && units > BASE_TYPE_BYTES + 1 && units <= MAX_LENGTH;
  }

  private static boolean isNumber(Slice value) {
    if (isShortDecimal(value)) return true;
    if (value.length() > MAX_LENGTH) return false;
    try {
      var number = new BigDecimal(value.toString()).stripTrailingZeros();
      double size = Math.abs(number.doubleValue());
      return number.signum() == 0
          || (number.precision() <= MAX_DIGITS && size >= 1e-128 && size <= 1e126);
    } catch (NumberFormatException | ArithmeticException _) {
      return false;
    }
  }

  private static boolean isArrayOfNumbers(Slice value) {
    var json = new JsonScanner(value);
    try {
      if (json.next() != Token.ARRAY) return false;
      for (Token item; (item = json.next()) != Token.END; ) {
        if (item != Token.INTEGER && item != Token.DECIMAL) return false;
      }
      json.finish();
      return true;
    } catch (JsonScanner.NotJsonException _) {
      return false;
    }
  }

  /** Nearly all numbers are such, and none of them can be out of range. */
  private static boolean isShortDecimal(Slice value) {
    if (value.length() > MAX_DIGITS) return false;
    int point = value.indexOf('.', 0);
    int digits = 0;
    for (int i = value.at(0) == '-' ? 1 : 0; i < value.length(); i++) {
      if (value.at(i) >= '0' && value.at(i) <= '9') digits++;
      else if (i != point) return false;
    }
    return digits > 0;
  }
}
