package com.tidewell.tideq.gateway.auth;

import static com.tidewell.tideq.gateway.auth.Signature.TIMESTAMP_LENGTH;
import static com.tidewell.tideq.gateway.auth.SignatureChecker.incomplete;

import com.tidewell.tideq.gateway.http.Header;
import com.tidewell.tideq.gateway.http.RequestHead;
import com.tidewell.tideq.gateway.http.Words;
import com.tidewell.tideq.gateway.wire.SqsError;
import com.tidewell.tideq.gateway.wire.SqsException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.function.BooleanSupplier;

/** Finds a signature's parts in a head, and makes the checks that need no key. For one loop. */
public final class SignatureReader {
  private static final int MAX_KEY_ID_LENGTH = 128;
  private static final int MAX_REGION_LENGTH = 64;
  private static final long MAX_SKEW_SECONDS = 15 * 60;
  private static final DateTimeFormatter TIMESTAMP = inUtc("uuuuMMdd'T'HHmmss'Z'");

  /** The usual form, and the two obsolete ones that RFC 9110 has a server take. */
  private static final List<DateTimeFormatter> HTTP_DATES =
      List.of(
          DateTimeFormatter.RFC_1123_DATE_TIME,
          inUtc("EEEE, dd-MMM-uu HH:mm:ss 'GMT'"),
          inUtc("EEE MMM ppd HH:mm:ss uuuu"));

  /** The last valid date, as a word, and when it began. */
  private long lastDate = Words.of("19700101");

  private long lastDateSeconds;

  /** Whether a signature that is out of date by this node's clock is so by the cluster's. */
  private final BooleanSupplier isDateSure;

  public SignatureReader(BooleanSupplier isDateSure) {
    this.isDateSure = isDateSure;
  }

  /** Fills in the signature from its head, or throws. */
  public void read(Signature signature, long wallMillis) {
    var head = signature.head;
    signature.isInQuery = head.start(Header.AUTHORIZATION) == head.end(Header.AUTHORIZATION);
    long lifeSeconds = MAX_SKEW_SECONDS;
    if (signature.isInQuery) {
      var query = new SignedQuery(head);
      if (!query.isPresigned()) {
        throw SqsError.MISSING_SIGNATURE.because(
            "The request must have an Authorization header with Signature Version 4.");
      }
      query.fillIn(signature);
      lifeSeconds = query.expirySeconds();
    } else {
      AuthorizationHeader.fillIn(signature);
    }
    signature.timestampStart = findTimestamp(head);
    signature.signedSeconds = seconds(head.array(), signature.timestampStart);
    long ageSeconds = wallMillis / 1000 - signature.signedSeconds;
    signature.ageSeconds = ageSeconds;
    // What recognises a late request counts on this bound, so a presigned URL cannot extend it.
    if (Math.abs(ageSeconds) > MAX_SKEW_SECONDS)
      throw expired(signature, "is more than 15 minutes from this server's time.");
    if (ageSeconds > lifeSeconds) throw expired(signature, "is longer ago than X-Amz-Expires.");
    signature.keyIdEnd = head.find('/', signature.keyIdStart, signature.scopeEnd);
    int keyIdLength = signature.keyIdEnd - signature.keyIdStart;
    if (signature.keyIdEnd == signature.scopeEnd
        || keyIdLength < 1
        || keyIdLength > MAX_KEY_ID_LENGTH)
      throw incomplete("The credential must start with an access key.");
    if (!hasValidScope(signature)) {
      throw SqsError.WRONG_SIGNATURE.because(
          "The credential's scope must be DATE/REGION/SERVICE/aws4_request, with the request's date. The services here are "
              + Service.signingNames()
              + ".");
    }
  }

  /** Any region will do, so that an app keeps the one that it has. */
  private static boolean hasValidScope(Signature signature) {
    var head = signature.head;
    byte[] text = head.array();
    int start = signature.regionStart();
    var service = Service.ending(head, start, signature.scopeEnd);
    if (service == null) return false;
    signature.service = service;
    int end = signature.regionEnd();
    if (end <= start || end - start > MAX_REGION_LENGTH) return false;
    for (int at = start; at < end; at++) {
      if (text[at] < '!' || text[at] > '~' || text[at] == '/' || text[at] == ':') return false;
    }
    return text[start - 1] == '/'
        && Words.get(text, signature.scopeStart()) == Words.get(text, signature.timestampStart);
  }

  /** AWS looks for X-Amz-Date as a header and in the query, and then for Date. */
  private static int findTimestamp(RequestHead head) {
    int at = head.start(Header.X_AMZ_DATE);
    if (head.end(Header.X_AMZ_DATE) - at == TIMESTAMP_LENGTH) return at;
    String date = head.get(Header.X_AMZ_DATE);
    if (date.isEmpty()) date = new SignedQuery(head).date();
    if (date.isEmpty()) date = head.get(Header.DATE);
    if (date.isEmpty()) throw incomplete("The request has neither X-Amz-Date nor Date.");
    if (date.length() == TIMESTAMP_LENGTH) return head.append(date);
    for (var form : HTTP_DATES) {
      try {
        String timestamp = TIMESTAMP.format(form.parse(date, Instant::from));
        if (timestamp.length() == TIMESTAMP_LENGTH) return head.append(timestamp);
      } catch (DateTimeException _) {
        // It may have the next form.
      }
    }
    throw badDate();
  }

  private long seconds(byte[] text, int at) {
    if (text[at + 8] != 'T' || text[at + 15] != 'Z') throw badDate();
    if (Words.get(text, at) != lastDate) {
      lastDateSeconds = startOfDay(text, at);
      lastDate = Words.get(text, at);
    }
    return lastDateSeconds
        + 3600L * twoDigits(text, at + 9, 23)
        + 60L * twoDigits(text, at + 11, 59)
        + twoDigits(text, at + 13, 59);
  }

  private static long startOfDay(byte[] text, int at) {
    int year = 100 * twoDigits(text, at, 99) + twoDigits(text, at + 2, 99);
    try {
      var date = LocalDate.of(year, twoDigits(text, at + 4, 12), twoDigits(text, at + 6, 31));
      return date.toEpochDay() * 24 * 3600;
    } catch (DateTimeException _) {
      throw badDate();
    }
  }

  private static int twoDigits(byte[] text, int at, int max) {
    int tens = text[at] - '0';
    int ones = text[at + 1] - '0';
    if (tens < 0 || ones < 0 || ones > 9 || 10 * tens + ones > max) throw badDate();
    return 10 * tens + ones;
  }

  private static DateTimeFormatter inUtc(String pattern) {
    return DateTimeFormatter.ofPattern(pattern, Locale.US).withZone(ZoneOffset.UTC);
  }

  private static SqsException badDate() {
    return incomplete("The date must look like 20270105T132613Z, or be an HTTP date.");
  }

  private SqsException expired(Signature signature, String reason) {
    if (!isDateSure.getAsBoolean())
      return SqsError.UNAVAILABLE.because(
          "The signature is out of date by this node's clock, which the other nodes do not confirm.");
    int at = signature.timestampStart;
    return SqsError.WRONG_SIGNATURE.because(
        "Signature expired: " + signature.head.text(at, at + TIMESTAMP_LENGTH) + " " + reason);
  }
}
