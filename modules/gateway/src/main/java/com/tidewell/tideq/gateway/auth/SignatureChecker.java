package com.tidewell.tideq.gateway.auth;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.gateway.http.HttpCall;
import com.tidewell.tideq.gateway.wire.SqsError;
import com.tidewell.tideq.gateway.wire.SqsException;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.AsciiString;
import java.security.MessageDigest;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Locale;
import javax.crypto.Mac;

/** Checks Signature Version 4. It belongs to one loop. */
public final class SignatureChecker {
  private static final String ALGORITHM = "AWS4-HMAC-SHA256";
  private static final String SCOPE_END = "/sqs/aws4_request";
  private static final int DATE_LENGTH = 8;
  private static final int MAX_KEY_ID_LENGTH = 128;
  private static final int MAX_REGION_LENGTH = 64;
  private static final long MAX_SKEW_SECONDS = 15 * 60;
  private static final int MAX_SIGNERS = 8_192;
  private static final AsciiString AMZ_DATE = AsciiString.cached("x-amz-date");
  private static final DateTimeFormatter TIMESTAMP =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'", Locale.ROOT);
  private static final CharMatcher REGION =
      CharMatcher.inRange('!', '~').and(CharMatcher.noneOf("/:")).precomputed();
  private static final HexFormat HEX = HexFormat.of();

  private record SignerId(String secret, String scope) {}

  private final MessageDigest sha256 = Crypto.sha256();

  /** Deriving a day's key takes four HMACs. The one used longest ago comes first. */
  private final LinkedHashMap<SignerId, Mac> signers = new LinkedHashMap<>(16, 0.75f, true);

  private String lastTimestamp = "";
  private long lastSeconds;

  /** Makes the checks that need no key. */
  public Signature read(HttpCall call, long wallMillis) {
    String header = call.headers().get(HttpHeaderNames.AUTHORIZATION);
    if (header == null) {
      throw SqsError.MISSING_SIGNATURE.because(
          "The request must have an Authorization header with Signature Version 4.");
    }
    if (!header.startsWith(ALGORITHM + " "))
      throw incomplete("The algorithm must be " + ALGORITHM + ".");
    String timestamp = call.headers().get(AMZ_DATE, "");
    long signedSeconds = seconds(timestamp);
    if (Math.abs(signedSeconds - wallMillis / 1000) > MAX_SKEW_SECONDS) {
      throw SqsError.WRONG_SIGNATURE.because(
          "Signature expired: " + timestamp + " is more than 15 minutes from this server's time.");
    }
    String credential = field(header, "Credential=");
    int slash = credential.indexOf('/');
    if (slash < 1 || slash > MAX_KEY_ID_LENGTH)
      throw incomplete("The credential must start with an access key.");
    String scope = credential.substring(slash + 1);
    return new Signature(
        credential.substring(0, slash),
        scope,
        region(scope, timestamp),
        field(header, "SignedHeaders="),
        field(header, "Signature="),
        timestamp,
        signedSeconds);
  }

  /** Throws unless the holder of this secret signed the request. */
  public void verify(HttpCall call, Signature signature, String secret) {
    String canonical =
        CanonicalRequest.of(
            call, signature.signedHeaders(), HEX.formatHex(Crypto.digest(sha256, call.body())));
    String toSign =
        ALGORITHM
            + "\n"
            + signature.timestamp()
            + "\n"
            + signature.scope()
            + "\n"
            + HEX.formatHex(sha256.digest(canonical.getBytes(ISO_8859_1)));
    var id = new SignerId(secret, signature.scope());
    var known = signers.get(id);
    var signer = known != null ? known : derive(id);
    String expected = HEX.formatHex(signer.doFinal(toSign.getBytes(ISO_8859_1)));
    if (!MessageDigest.isEqual(
        expected.getBytes(ISO_8859_1), signature.hex().getBytes(ISO_8859_1))) {
      throw SqsError.WRONG_SIGNATURE.because(
          "The signature does not match the request. Check the secret key.");
    }
    // Only now, so that a stranger cannot push the tenants' keys out.
    if (known == null) signers.put(id, signer);
    if (signers.size() > MAX_SIGNERS) signers.pollFirstEntry();
  }

  private static Mac derive(SignerId id) {
    byte[] key = ("AWS4" + id.secret()).getBytes(UTF_8);
    for (String step : Splitter.on('/').split(id.scope()))
      key = Crypto.derive(Bytes.wrap(key), step);
    return Crypto.hmac(key);
  }

  private long seconds(String timestamp) {
    if (timestamp.isEmpty()) throw incomplete("The X-Amz-Date header is missing.");
    if (!timestamp.equals(lastTimestamp)) {
      try {
        lastSeconds = LocalDateTime.parse(timestamp, TIMESTAMP).toEpochSecond(ZoneOffset.UTC);
      } catch (DateTimeException _) {
        throw incomplete("X-Amz-Date must look like 20270105T132613Z.");
      }
      lastTimestamp = timestamp;
    }
    return lastSeconds;
  }

  /** Any region will do, so that an app keeps the one that it has. */
  private static String region(String scope, String timestamp) {
    int end = scope.length() - SCOPE_END.length();
    if (end > DATE_LENGTH + 1
        && scope.endsWith(SCOPE_END)
        && scope.regionMatches(0, timestamp, 0, DATE_LENGTH)
        && scope.charAt(DATE_LENGTH) == '/') {
      String region = scope.substring(DATE_LENGTH + 1, end);
      if (region.length() <= MAX_REGION_LENGTH && REGION.matchesAllOf(region)) return region;
    }
    throw SqsError.WRONG_SIGNATURE.because(
        "The credential's scope must be DATE/REGION/sqs/aws4_request, with the date of X-Amz-Date.");
  }

  private static String field(String header, String name) {
    int start = header.indexOf(name);
    if (start < 0) throw incomplete("The Authorization header has no " + name);
    int end = header.indexOf(',', start);
    return header.substring(start + name.length(), end < 0 ? header.length() : end).strip();
  }

  static SqsException incomplete(String reason) {
    return SqsError.INCOMPLETE_SIGNATURE.because(reason);
  }
}
