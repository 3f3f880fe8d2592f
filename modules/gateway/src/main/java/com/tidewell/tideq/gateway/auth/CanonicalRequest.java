package com.tidewell.tideq.gateway.auth;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.gateway.http.HttpCall;
import com.tidewell.tideq.gateway.wire.Form;
import com.tidewell.tideq.gateway.wire.Protocol;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.ArrayList;
import java.util.Map;
import java.util.stream.Collectors;

/** The form of a request that Signature Version 4 signs. Each character stands for one byte. */
final class CanonicalRequest {
  private static final String HEX_DIGITS = "0123456789ABCDEF";
  private static final CharMatcher BLANK = CharMatcher.anyOf(" \t");

  private CanonicalRequest() {}

  static String of(HttpCall call, String signedHeaders, String bodyHash) {
    var out = new StringBuilder(512).append(call.method()).append('\n');
    out.append(escape(call.path(), "/")).append('\n').append(query(call.query())).append('\n');
    appendHeaders(out, call.headers(), signedHeaders);
    return out.append('\n').append(signedHeaders).append('\n').append(bodyHash).toString();
  }

  private static void appendHeaders(StringBuilder out, HttpHeaders headers, String signedHeaders) {
    boolean coversHost = false;
    boolean coversAction = !headers.contains(Protocol.TARGET);
    String previous = "";
    for (String name : Splitter.on(';').split(signedHeaders)) {
      // Without this, one long header could be named thousands of times.
      if (name.compareTo(previous) <= 0 || hasUpperCase(name)) {
        throw SignatureChecker.incomplete("SignedHeaders must be in lower case and sorted.");
      }
      previous = name;
      coversHost |= name.equals("host");
      coversAction |= name.equals("x-amz-target");
      out.append(name).append(':');
      var values = headers.getAll(name);
      for (int i = 0; i < values.size(); i++)
        appendValue(i == 0 ? out : out.append(','), values.get(i));
      out.append('\n');
    }
    if (!coversHost || !coversAction)
      throw SignatureChecker.incomplete("The Host and X-Amz-Target headers must be signed.");
  }

  private static boolean hasUpperCase(String name) {
    return !Ascii.toLowerCase(name).equals(name);
  }

  private static void appendValue(StringBuilder out, String value) {
    boolean plain = value.indexOf(' ') < 0 && value.indexOf('\t') < 0;
    out.append(plain ? value : BLANK.trimAndCollapseFrom(value, ' '));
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
