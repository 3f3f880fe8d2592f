package com.tidewell.tideq.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Ascii;
import com.tidewell.tideq.base.MalformedException;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Parses the heads of one loop's requests. It is strict, so that a proxy in front cannot disagree
 * with it about where a request ends: lines end in CRLF, and none is folded.
 */
final class HeadParser {
  private static final int MAX_BYTES = 32 << 10;
  private static final int MAX_HEADERS = 100;

  /** Most heads fit, so the body behind them need not be copied too. */
  private static final int USUAL_BYTES = 1_024;

  /** For each byte that a method or a header's name may hold, its lower case; else 0. */
  private static final byte[] TOKEN = new byte[256];

  static {
    for (char c = '!'; c <= '~'; c++) {
      if ("\"(),/:;<=>?@[\\]{}".indexOf(c) < 0) TOKEN[c] = (byte) Ascii.toLowerCase(c);
    }
  }

  /** With room for the eight bytes that end every search. */
  private final byte[] text = new byte[MAX_BYTES + Long.BYTES];

  private final char[] offsets = new char[MAX_HEADERS * RequestHead.OFFSETS_PER_HEADER];
  private int size;
  private int offsetCount;

  /**
   * Takes a head from the buffer, or nothing if it has not all arrived.
   *
   * @throws MalformedException if it is invalid or too long
   */
  @Nullable RequestHead parse(ByteBuf in) {
    var head = parse(in, USUAL_BYTES);
    if (head == null && in.readableBytes() > USUAL_BYTES) head = parse(in, MAX_BYTES);
    require(head != null || in.readableBytes() < MAX_BYTES);
    return head;
  }

  private @Nullable RequestHead parse(ByteBuf in, int maxBytes) {
    size = Math.min(in.readableBytes(), maxBytes);
    in.getBytes(in.readerIndex(), text, 0, size);
    Words.set(text, size, 0);
    offsetCount = 0;
    int firstEnd = lineEnd(0);
    for (int end = firstEnd; end >= 0; ) {
      int start = end + 2;
      end = lineEnd(start);
      if (end == start) {
        in.skipBytes(end + 2);
        return head(firstEnd, end);
      }
      if (end >= 0) addHeader(start, end);
    }
    return null;
  }

  /** Where the line's CRLF is, or -1 if that has not arrived. */
  private int lineEnd(int at) {
    while (true) {
      int printable = Words.firstMarked(Words.markBelow(Words.get(text, at), ' '));
      at += printable;
      if (printable == Long.BYTES) continue;
      if (at + 1 >= size) return -1;
      if (text[at] == '\r' && text[at + 1] == '\n') return at;
      require(text[at++] == '\t');
    }
  }

  private void addHeader(int start, int end) {
    int colon = start;
    for (byte lower; (lower = TOKEN[text[colon] & 0xFF]) != 0; colon++) text[colon] = lower;
    require(colon > start && text[colon] == ':' && offsetCount < offsets.length);
    int value = colon + 1;
    while (isBlank(text[value])) value++;
    while (end > value && isBlank(text[end - 1])) end--;
    offsets[offsetCount++] = (char) start;
    offsets[offsetCount++] = (char) colon;
    offsets[offsetCount++] = (char) value;
    offsets[offsetCount++] = (char) end;
  }

  private RequestHead head(int firstEnd, int end) {
    int space = 0;
    while (TOKEN[text[space] & 0xFF] != 0) space++;
    require(space > 0 && text[space] == ' ');
    int mark = -1;
    int targetEnd = space + 1;
    for (; text[targetEnd] > ' '; targetEnd++) {
      if (mark < 0 && text[targetEnd] == '?') mark = targetEnd;
    }
    String version = string(targetEnd, firstEnd);
    boolean http11 = version.equals(" HTTP/1.1");
    require(targetEnd > space + 1 && (http11 || version.equals(" HTTP/1.0")));
    return new RequestHead(
        Arrays.copyOf(text, end),
        Arrays.copyOf(offsets, offsetCount),
        string(0, space),
        string(space + 1, mark < 0 ? targetEnd : mark),
        mark < 0 ? "" : string(mark + 1, targetEnd),
        http11);
  }

  private String string(int start, int end) {
    return new String(text, start, end - start, ISO_8859_1);
  }

  private static boolean isBlank(byte b) {
    return b == ' ' || b == '\t';
  }

  static void require(boolean valid) {
    if (!valid) throw new MalformedException("not a valid HTTP request");
  }
}
