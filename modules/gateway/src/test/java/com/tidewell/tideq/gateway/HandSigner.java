package com.tidewell.tideq.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Signs the forms that the SDK for Java never makes. Its test says what is canonical. */
final class HandSigner {
  static final String ISO = "uuuuMMdd'T'HHmmss'Z'";

  private final Map<String, String> headers = new TreeMap<>();
  private final ZonedDateTime now;

  HandSigner(TestNode node) {
    now = Instant.ofEpochMilli(node.loop.wallMillis()).atZone(ZoneOffset.UTC);
    header("Host", "node.test").header("X-Amz-Date", time(ISO));
  }

  String time(String pattern) {
    return DateTimeFormatter.ofPattern(pattern, Locale.US).format(now);
  }

  /** An empty value removes it. */
  @CanIgnoreReturnValue
  HandSigner header(String name, String value) {
    headers.compute(name.toLowerCase(Locale.ROOT), (_, _) -> value.isEmpty() ? null : value);
    return this;
  }

  /**
   * @param canonical the target's path and query as they are signed, on a line each
   */
  String sign(String target, String canonical, String body) {
    var lines = new StringBuilder();
    headers.forEach((name, value) -> lines.append(name + ":" + value + "\n"));
    String names = String.join(";", headers.keySet());
    String request = "POST\n%s\n%s\n%s\n%s".formatted(canonical, lines, names, sha256(body));
    String scope = time("uuuuMMdd") + "/eu-west-1/sqs/aws4_request";
    byte[] key = ("AWS4" + FakeCatalog.TENANT.secret()).getBytes(UTF_8);
    for (String part : Splitter.on('/').split(scope)) key = hmac(key, part);
    byte[] signature =
        hmac(key, String.join("\n", "AWS4-HMAC-SHA256", time(ISO), scope, sha256(request)));
    return "POST %s HTTP/1.1\n%sAuthorization: AWS4-HMAC-SHA256 Credential=%s/%s, SignedHeaders=%s, Signature=%s\nContent-Length: %d\n\n"
            .formatted(
                target,
                lines,
                FakeCatalog.TENANT.id(),
                scope,
                names,
                HexFormat.of().formatHex(signature),
                body.length())
            .replace("\n", "\r\n")
        + body;
  }

  private static String sha256(String text) {
    return Hashing.sha256().hashString(text, UTF_8).toString();
  }

  private static byte[] hmac(byte[] key, String text) {
    return Hashing.hmacSha256(key).hashString(text, UTF_8).asBytes();
  }
}
