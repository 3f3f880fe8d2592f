package com.tidewell.tideq.gateway.auth;

import static com.tidewell.tideq.gateway.auth.SignatureChecker.ALGORITHM;
import static com.tidewell.tideq.gateway.auth.SignatureChecker.incomplete;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Ascii;
import com.tidewell.tideq.gateway.http.Header;
import com.tidewell.tideq.gateway.http.RequestHead;
import com.tidewell.tideq.gateway.http.Words;
import com.tidewell.tideq.gateway.wire.SqsException;

/**
 * Finds a signature's parts in its header. As RFC 9110 has it, the scheme and the names are in any
 * case, blanks may surround an equals sign, and a value may be quoted.
 */
final class AuthorizationHeader {
  /** A text that is usually in this case. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Name(String text, byte[] usual) {
    Name(String text) {
      this(text, text.getBytes(ISO_8859_1));
    }

    boolean isAt(RequestHead head, int start, int end) {
      return end - start == usual.length
          && (head.is(start, end, usual) || Ascii.equalsIgnoreCase(head.text(start, end), text));
    }
  }

  private static final Name SCHEME = new Name(ALGORITHM + " ");
  private static final Name CREDENTIAL = new Name("Credential");
  private static final Name SIGNED_HEADERS = new Name("SignedHeaders");
  private static final Name SIGNATURE = new Name("Signature");

  private AuthorizationHeader() {}

  /** The first of each name counts. */
  static void fillIn(Signature signature) {
    var head = signature.head;
    byte[] text = head.array();
    int last = head.end(Header.AUTHORIZATION);
    int next = Math.min(head.start(Header.AUTHORIZATION) + SCHEME.usual.length, last);
    if (!SCHEME.isAt(head, head.start(Header.AUTHORIZATION), next))
      throw incomplete("The algorithm must be " + ALGORITHM + ".");
    signature.keyIdStart = -1;
    signature.namesStart = -1;
    signature.hexStart = -1;
    while (next < last) {
      int name = next;
      while (name < last && isSeparator(text[name])) name++;
      int nameEnd = head.find('=', name, last);
      int start = Math.min(nameEnd + 1, last);
      while (nameEnd > name && isBlank(text[nameEnd - 1])) nameEnd--;
      while (start < last && isBlank(text[start])) start++;
      boolean isQuoted = start < last && text[start] == '"';
      int end = isQuoted ? head.find('"', ++start, last) : valueEnd(text, start, last);
      next = end + 1;
      if (signature.keyIdStart < 0 && CREDENTIAL.isAt(head, name, nameEnd)) {
        signature.keyIdStart = start;
        signature.scopeEnd = end;
      } else if (signature.namesStart < 0 && SIGNED_HEADERS.isAt(head, name, nameEnd)) {
        signature.namesStart = start;
        signature.namesEnd = end;
      } else if (signature.hexStart < 0 && SIGNATURE.isAt(head, name, nameEnd)) {
        signature.hexStart = start;
        signature.hexEnd = end;
      }
    }
    if (signature.keyIdStart < 0) throw lacks(CREDENTIAL);
    if (signature.namesStart < 0) throw lacks(SIGNED_HEADERS);
    if (signature.hexStart < 0) throw lacks(SIGNATURE);
  }

  /** Blanks and the comma all come before the hyphen, and few other characters do. */
  private static int valueEnd(byte[] text, int start, int last) {
    for (int at = start; at < last; at += Long.BYTES) {
      for (long marks = Words.markBelow(Words.get(text, at), '-'); marks != 0; marks &= marks - 1) {
        int found = at + Words.firstMarked(marks);
        if (isSeparator(text[found])) return Math.min(found, last);
      }
    }
    return last;
  }

  private static boolean isSeparator(byte b) {
    return b == ',' || isBlank(b);
  }

  private static boolean isBlank(byte b) {
    return b == ' ' || b == '\t';
  }

  private static SqsException lacks(Name name) {
    return incomplete("The Authorization header has no " + name.text + "=");
  }
}
