package com.tidewell.tideq.gateway.http;

import static com.tidewell.tideq.gateway.http.HeadParser.require;

import io.netty.buffer.ByteBuf;
import java.util.HexFormat;

/**
 * Finds a request's body in its connection's bytes, by its length or by its chunks. Chunk
 * extensions and trailers are refused, as is any head that could be read in two ways.
 */
final class BodyFraming {
  private static final int MAX_LENGTH_DIGITS = 18;
  private static final int MAX_CHUNK_DIGITS = 8;

  /** What comes once the bytes that are due have passed. */
  private enum Next {
    SIZE,
    SIZE_LF,
    DATA_CR,
    DATA_LF,
    NOTHING
  }

  private Next next = Next.NOTHING;
  private long dueBytes;
  private long chunkBytes;
  private int digits;

  /** Begins on the body behind that head. */
  void start(RequestHead head) {
    boolean counted = head.has(Header.CONTENT_LENGTH);
    boolean chunked = head.has(Header.TRANSFER_ENCODING);
    require(!head.isRepeated(Header.CONTENT_LENGTH) && !head.isRepeated(Header.TRANSFER_ENCODING));
    require(
        !chunked
            || (!counted && head.isHttp11() && head.isWord(Header.TRANSFER_ENCODING, "chunked")));
    next = chunked ? Next.SIZE : Next.NOTHING;
    dueBytes = counted ? contentLength(head) : 0;
    digits = 0;
  }

  /** The length that the head gave. Ask before reading. */
  long announcedBytes(long ifChunked) {
    return next == Next.NOTHING ? dueBytes : ifChunked;
  }

  boolean isComplete() {
    return next == Next.NOTHING && dueBytes == 0;
  }

  /** Reads any framing, and says how many of the following bytes the caller must take as body. */
  int advance(ByteBuf in) {
    while (dueBytes == 0 && next != Next.NOTHING && in.isReadable()) next = after(in.readByte());
    int count = (int) Math.min(dueBytes, in.readableBytes());
    dueBytes -= count;
    return count;
  }

  private Next after(byte b) {
    if (next == Next.SIZE && HexFormat.isHexDigit(b) && digits < MAX_CHUNK_DIGITS) {
      chunkBytes = (digits++ == 0 ? 0 : chunkBytes << 4) | HexFormat.fromHexDigit(b);
      return next;
    }
    require(digits > 0 && b == (next == Next.SIZE || next == Next.DATA_CR ? '\r' : '\n'));
    return switch (next) {
      case SIZE -> Next.SIZE_LF;
      case SIZE_LF -> {
        dueBytes = chunkBytes;
        yield Next.DATA_CR;
      }
      case DATA_CR -> Next.DATA_LF;
      case DATA_LF, NOTHING -> {
        digits = 0;
        yield chunkBytes == 0 ? Next.NOTHING : Next.SIZE;
      }
    };
  }

  private static long contentLength(RequestHead head) {
    int start = head.start(Header.CONTENT_LENGTH);
    int end = head.end(Header.CONTENT_LENGTH);
    require(end > start && end - start <= MAX_LENGTH_DIGITS);
    long number = 0;
    for (int at = start; at < end; at++) {
      int digit = head.array()[at] - '0';
      require(digit >= 0 && digit <= 9);
      number = 10 * number + digit;
    }
    return number;
  }
}
