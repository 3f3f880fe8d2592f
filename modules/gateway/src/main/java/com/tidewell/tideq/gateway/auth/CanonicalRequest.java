package com.tidewell.tideq.gateway.auth;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.gateway.http.Header;
import com.tidewell.tideq.gateway.http.RequestHead;
import com.tidewell.tideq.gateway.http.Words;
import java.util.ArrayList;
import java.util.Comparator;

/** Writes the form of a request that Signature Version 4 signs. */
final class CanonicalRequest {
  private static final String HEX_DIGITS = "0123456789ABCDEF";
  private static final Bytes SIGNATURE_FIELD = Bytes.utf8(SignedQuery.SIGNATURE);

  private record Field(Bytes name, Bytes value) {}

  private CanonicalRequest() {}

  /**
   * All but its last line, which is the hash of the body.
   *
   * @param normalises false for the path as it was sent
   */
  static void write(Encoder out, Signature signature, boolean normalises) {
    var head = signature.head;
    line(out, head, 0, head.methodEnd());
    if (normalises) {
      byte[] path = head.normalPath().getBytes(ISO_8859_1);
      writePath(out, path, 0, path.length);
    } else {
      writePath(out, head.array(), head.pathStart(), head.pathEnd());
    }
    if (head.queryStart() < head.queryEnd()) writeQuery(out, signature);
    writeHeaders(out.u8('\n'), head, signature.namesStart, signature.namesEnd);
    line(out.u8('\n'), head, signature.namesStart, signature.namesEnd);
  }

  /** A percent sign is escaped again, as for every service but S3. */
  private static void writePath(Encoder out, byte[] text, int start, int end) {
    for (int at = start; at < end; at++) {
      if (text[at] == '/') out.u8('/');
      else escape(out, text[at]);
    }
    out.u8('\n');
  }

  static void line(Encoder out, RequestHead head, int start, int end) {
    out.raw(head.array(), start, end - start).u8('\n');
  }

  private static void writeHeaders(Encoder out, RequestHead head, int namesStart, int namesEnd) {
    byte[] text = head.array();
    boolean coversHost = false;
    boolean coversTarget = !head.has(Header.X_AMZ_TARGET);
    int previous = namesStart;
    int previousEnd = namesStart;
    for (int start = namesStart, end; start <= namesEnd; start = end + 1) {
      end = head.find(';', start, namesEnd);
      var known = Header.named(text, start, end);
      int first = known == null ? head.findHeader(start, end, 0) : head.indexOf(known);
      // Without the order, one long header could be named thousands of times.
      if (first < 0 || Words.compare(text, start, end, previous, previousEnd) <= 0) {
        throw SignatureChecker.incomplete(
            "SignedHeaders must name headers of the request, sorted and in lower case.");
      }
      previous = start;
      previousEnd = end;
      coversHost |= known == Header.HOST;
      coversTarget |= known == Header.X_AMZ_TARGET;
      boolean single = known != null && !head.isRepeated(known);
      out.raw(text, start, end - start);
      for (int index = first; index >= 0; ) {
        writeValue(
            out.u8(index == first ? ':' : ','), text, head.valueStart(index), head.valueEnd(index));
        index = single ? -1 : head.findHeader(start, end, index + 1);
      }
      out.u8('\n');
    }
    if (!coversHost || !coversTarget)
      throw SignatureChecker.incomplete("The Host and X-Amz-Target headers must be signed.");
  }

  /** Each run of blanks becomes one space. */
  private static void writeValue(Encoder out, byte[] text, int start, int end) {
    for (int at = start; at < end; at += Long.BYTES) {
      long blanks = Words.markBelow(Words.get(text, at), '!');
      for (; blanks != 0 && at + Words.firstMarked(blanks) < end; blanks &= blanks - 1) {
        int blank = at + Words.firstMarked(blanks);
        if (blank > start) out.raw(text, start, blank - start).u8(' ');
        start = blank + 1;
      }
    }
    out.raw(text, start, end - start);
  }

  private static void writeQuery(Encoder out, Signature signature) {
    var fields = new ArrayList<Field>();
    SignedQuery.read(
        signature.head, (name, value) -> fields.add(new Field(escape(name), escape(value))));
    if (signature.isInQuery) fields.removeIf(field -> field.name.equals(SIGNATURE_FIELD));
    fields.sort(Comparator.comparing(Field::name).thenComparing(Field::value));
    for (int i = 0; i < fields.size(); i++) {
      if (i > 0) out.u8('&');
      out.raw(fields.get(i).name).u8('=').raw(fields.get(i).value);
    }
  }

  private static Bytes escape(Bytes text) {
    var out = new Encoder(text.length());
    for (int i = 0; i < text.length(); i++) escape(out, text.array()[text.offset() + i]);
    return out.toBytes();
  }

  private static void escape(Encoder out, byte b) {
    if (b > 0 && (Character.isLetterOrDigit(b) || "-_.~".indexOf(b) >= 0)) out.u8(b);
    else out.u8('%').u8(HEX_DIGITS.charAt((b >> 4) & 0xF)).u8(HEX_DIGITS.charAt(b & 0xF));
  }
}
