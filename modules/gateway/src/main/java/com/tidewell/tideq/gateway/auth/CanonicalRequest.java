package com.tidewell.tideq.gateway.auth;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.gateway.http.HttpCall;
import com.tidewell.tideq.gateway.http.RequestHead;
import com.tidewell.tideq.gateway.wire.Form;
import com.tidewell.tideq.gateway.wire.Protocol;
import java.util.ArrayList;
import java.util.Map;
import java.util.stream.Collectors;

/** Writes the form of a request that Signature Version 4 signs. */
final class CanonicalRequest {
  private static final String HEX_DIGITS = "0123456789ABCDEF";

  private CanonicalRequest() {}

  /** All but its last line, which is the hash of the body. */
  static void write(Encoder out, HttpCall call, String signedHeaders) {
    line(out, call.method());
    line(out, call.path().equals("/") ? "/" : escape(call.path(), "/"));
    line(out, query(call.query()));
    writeHeaders(out, call.headers(), signedHeaders);
    line(out.u8('\n'), signedHeaders);
  }

  /** Each character stands for one byte. */
  static void line(Encoder out, String text) {
    out.raw(Bytes.wrap(text.getBytes(ISO_8859_1))).u8('\n');
  }

  private static void writeHeaders(Encoder out, RequestHead head, String names) {
    int host = head.find("host", 0);
    int target = head.find(Protocol.TARGET, 0);
    boolean coversHost = false;
    boolean coversTarget = target < 0;
    var previous = Bytes.EMPTY;
    for (int start = 0, end; start <= names.length(); start = end + 1) {
      end = names.indexOf(';', start);
      if (end < 0) end = names.length();
      int first = head.find(names, start, end, 0);
      // Without the order, one long header could be named thousands of times.
      if (first < 0 || head.name(first).compareTo(previous) <= 0) {
        throw SignatureChecker.incomplete(
            "SignedHeaders must name headers of the request, sorted and in lower case.");
      }
      previous = head.name(first);
      coversHost |= first == host;
      coversTarget |= first == target;
      out.raw(previous);
      for (int index = first; index >= 0; index = head.find(names, start, end, index + 1)) {
        writeValue(out.u8(index == first ? ':' : ','), head.value(index));
      }
      out.u8('\n');
    }
    if (!coversHost || !coversTarget)
      throw SignatureChecker.incomplete("The Host and X-Amz-Target headers must be signed.");
  }

  /** Each run of blanks becomes one space. */
  private static void writeValue(Encoder out, Bytes value) {
    int wordStart = 0;
    for (int i = 0; i < value.length(); i++) {
      if ((value.array()[value.offset() + i] & 0xFF) > ' ') continue;
      if (i > wordStart) out.raw(value.slice(wordStart, i - wordStart)).u8(' ');
      wordStart = i + 1;
    }
    out.raw(value.slice(wordStart, value.length() - wordStart));
  }

  private static String query(String query) {
    if (query.isEmpty()) return "";
    var fields = new ArrayList<Map.Entry<String, String>>();
    Form.read(
        Bytes.wrap(query.getBytes(ISO_8859_1)),
        (name, value) -> fields.add(Map.entry(escape(name), escape(value))));
    return fields.stream()
        .sorted(
            Map.Entry.<String, String>comparingByKey().thenComparing(Map.Entry.comparingByValue()))
        .map(field -> field.getKey() + "=" + field.getValue())
        .collect(Collectors.joining("&"));
  }

  private static String escape(Bytes bytes) {
    return escape(new String(bytes.toArray(), ISO_8859_1), "");
  }

  private static String escape(String text, String alsoKept) {
    var out = new StringBuilder(text.length());
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if ((c < 0x80 && Character.isLetterOrDigit(c))
          || "-_.~".indexOf(c) >= 0
          || alsoKept.indexOf(c) >= 0) {
        out.append(c);
      } else {
        out.append('%')
            .append(HEX_DIGITS.charAt((c >> 4) & 0xF))
            .append(HEX_DIGITS.charAt(c & 0xF));
      }
    }
    return out.toString();
  }
}
