package com.tidewell.tideq.gateway.auth;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.CharMatcher;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.gateway.http.HttpCall;
import com.tidewell.tideq.gateway.wire.SqsError;
import com.tidewell.tideq.gateway.wire.SqsException;
import java.security.MessageDigest;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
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
  private static final DateTimeFormatter TIMESTAMP =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'", Locale.ROOT);
  private static final CharMatcher REGION =
      CharMatcher.inRange('!', '~').and(CharMatcher.noneOf("/:")).precomputed();
  private static final HexFormat HEX = HexFormat.of();

  private final MessageDigest sha256 = Crypto.sha256();
  private final Mac mac = Crypto.hmac(new byte[1]);
  private final Encoder text = new Encoder(1_024);

  private String lastTimestamp = "";
  private long lastSeconds;

  /** Nearly all calls have the same. Sharing the string spares each secret a look at its own. */
  private String lastScope = "";

  /** Makes the checks that need no key. */
  public Signature read(HttpCall call, long wallMillis) {
    String header = call.headers().get("authorization", "");
    if (header.isEmpty()) {
      throw SqsError.MISSING_SIGNATURE.because(
          "The request must have an Authorization header with Signature Version 4.");
    }
    if (!header.startsWith(ALGORITHM + " "))
      throw incomplete("The algorithm must be " + ALGORITHM + ".");
    String timestamp = call.headers().get("x-amz-date", "");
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
    if (!scope.equals(lastScope)) lastScope = scope;
    return new Signature(
        credential.substring(0, slash),
        lastScope,
        region(scope, timestamp),
        field(header, "SignedHeaders="),
        field(header, "Signature="),
        timestamp,
        signedSeconds);
  }

  /** Throws unless the holder of this secret signed the request. */
  public void verify(HttpCall call, Signature signature, Secret secret) {
    text.clear();
    CanonicalRequest.write(text, call, signature.signedHeaders());
    text.raw(hash(call.body()));
    var requestHash = hash(text.toBytes());
    text.clear();
    CanonicalRequest.line(text, ALGORITHM);
    CanonicalRequest.line(text, signature.timestamp());
    CanonicalRequest.line(text, signature.scope());
    if (!secret.confirms(signature, text.raw(requestHash).toBytes(), mac)) {
      throw SqsError.WRONG_SIGNATURE.because(
          "The signature does not match the request. Check the secret key.");
    }
  }

  private Bytes hash(Bytes bytes) {
    return Bytes.wrap(HEX.formatHex(Crypto.digest(sha256, bytes)).getBytes(ISO_8859_1));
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
        "Only SQS is served here. The credential's scope must be DATE/REGION/sqs/aws4_request, with the date of X-Amz-Date.");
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
