package com.tidewell.tideq.gateway.auth;

import static com.tidewell.tideq.gateway.auth.SignatureChecker.ALGORITHM;
import static com.tidewell.tideq.gateway.auth.SignatureChecker.incomplete;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.tidewell.tideq.gateway.http.Header;
import com.tidewell.tideq.gateway.http.RequestHead;
import com.tidewell.tideq.gateway.http.Words;
import com.tidewell.tideq.gateway.wire.SqsError;
import com.tidewell.tideq.gateway.wire.SqsException;
import java.time.DateTimeException;
import java.time.LocalDate;

/** Finds a signature's parts in a head, and makes the checks that need no key. For one loop. */
public final class SignatureReader {
  private static final int MAX_KEY_ID_LENGTH = 128;
  private static final int MAX_REGION_LENGTH = 64;
  private static final long MAX_SKEW_SECONDS = 15 * 60;
  private static final int TIMESTAMP_LENGTH = "20270105T132613Z".length();
  private static final byte[] START = (ALGORITHM + " ").getBytes(ISO_8859_1);
  private static final byte[] CREDENTIAL = "Credential=".getBytes(ISO_8859_1);
  private static final byte[] SIGNED_HEADERS = "SignedHeaders=".getBytes(ISO_8859_1);
  private static final byte[] SIGNATURE = "Signature=".getBytes(ISO_8859_1);
  private static final byte[] SCOPE_END = Signature.SCOPE_END.getBytes(ISO_8859_1);

  /** The last valid date, as a word. No head can hold the first. */
  private long lastDate;

  private long lastDateSeconds;

  /** Fills in the signature from its head, or throws. */
  public void read(Signature signature, long wallMillis) {
    var head = signature.head;
    if (head.start(Header.AUTHORIZATION) == head.end(Header.AUTHORIZATION)) {
      throw SqsError.MISSING_SIGNATURE.because(
          "The request must have an Authorization header with Signature Version 4.");
    }
    if (!head.startsWith(Header.AUTHORIZATION, START))
      throw incomplete("The algorithm must be " + ALGORITHM + ".");
    signature.signedSeconds = seconds(head);
    if (Math.abs(signature.signedSeconds - wallMillis / 1000) > MAX_SKEW_SECONDS) {
      throw SqsError.WRONG_SIGNATURE.because(
          "Signature expired: "
              + head.get(Header.X_AMZ_DATE)
              + " is more than 15 minutes from this server's time.");
    }
    findFields(signature);
    if (signature.keyIdStart < 0) throw lacks("Credential=");
    signature.keyIdEnd = head.find('/', signature.keyIdStart, signature.scopeEnd);
    int keyIdLength = signature.keyIdEnd - signature.keyIdStart;
    if (signature.keyIdEnd == signature.scopeEnd
        || keyIdLength < 1
        || keyIdLength > MAX_KEY_ID_LENGTH)
      throw incomplete("The credential must start with an access key.");
    if (!hasValidScope(signature)) {
      throw SqsError.WRONG_SIGNATURE.because(
          "Only SQS is served here. The credential's scope must be DATE/REGION/sqs/aws4_request, with the date of X-Amz-Date.");
    }
    if (signature.namesStart < 0) throw lacks("SignedHeaders=");
    if (signature.hexStart < 0) throw lacks("Signature=");
  }

  /** The first of each name counts. One that is missing starts at -1. */
  private static void findFields(Signature signature) {
    var head = signature.head;
    signature.keyIdStart = -1;
    signature.namesStart = -1;
    signature.hexStart = -1;
    int last = head.end(Header.AUTHORIZATION);
    for (int next = head.start(Header.AUTHORIZATION) + START.length; next < last; ) {
      int start = skipBlanks(head, next, last);
      int end = head.find(',', start, last);
      next = end + 1;
      while (end > start && isBlank(head.array()[end - 1])) end--;
      if (signature.keyIdStart < 0 && head.startsWith(start, end, CREDENTIAL)) {
        signature.keyIdStart = skipBlanks(head, start + CREDENTIAL.length, end);
        signature.scopeEnd = end;
      } else if (signature.namesStart < 0 && head.startsWith(start, end, SIGNED_HEADERS)) {
        signature.namesStart = skipBlanks(head, start + SIGNED_HEADERS.length, end);
        signature.namesEnd = end;
      } else if (signature.hexStart < 0 && head.startsWith(start, end, SIGNATURE)) {
        signature.hexStart = skipBlanks(head, start + SIGNATURE.length, end);
        signature.hexEnd = end;
      }
    }
  }

  /** Any region will do, so that an app keeps the one that it has. */
  private static boolean hasValidScope(Signature signature) {
    var head = signature.head;
    byte[] text = head.array();
    int start = signature.regionStart();
    int end = signature.regionEnd();
    if (end <= start || end - start > MAX_REGION_LENGTH) return false;
    for (int at = start; at < end; at++) {
      if (text[at] < '!' || text[at] > '~' || text[at] == '/' || text[at] == ':') return false;
    }
    return text[start - 1] == '/'
        && head.is(end, signature.scopeEnd, SCOPE_END)
        && Words.get(text, signature.scopeStart())
            == Words.get(text, head.start(Header.X_AMZ_DATE));
  }

  private long seconds(RequestHead head) {
    byte[] text = head.array();
    int at = head.start(Header.X_AMZ_DATE);
    int length = head.end(Header.X_AMZ_DATE) - at;
    if (length == 0) throw incomplete("The X-Amz-Date header is missing.");
    if (length != TIMESTAMP_LENGTH || text[at + 8] != 'T' || text[at + 15] != 'Z') throw badDate();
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

  private static int skipBlanks(RequestHead head, int at, int end) {
    while (at < end && isBlank(head.array()[at])) at++;
    return at;
  }

  private static boolean isBlank(byte b) {
    return b == ' ' || b == '\t';
  }

  private static SqsException badDate() {
    return incomplete("X-Amz-Date must look like 20270105T132613Z.");
  }

  private static SqsException lacks(String field) {
    return incomplete("The Authorization header has no " + field);
  }
}
