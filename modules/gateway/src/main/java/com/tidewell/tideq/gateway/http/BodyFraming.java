package com.tidewell.tideq.gateway.http;

import static com.tidewell.tideq.gateway.http.HeadParser.require;

import com.google.common.base.Ascii;
import com.tidewell.tideq.base.Bytes;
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

  private Next next;
  private long dueBytes;
  private long chunkBytes;
  private int digits;

  BodyFraming(RequestHead head) {
    int length = single(head, "content-length");
    int coding = single(head, "transfer-encoding");
    require(
        coding < 0
            || (length < 0
                && head.isHttp11()
                && Ascii.equalsIgnoreCase(head.value(coding).asUtf8(), "chunked")));
    next = coding < 0 ? Next.NOTHING : Next.SIZE;
    dueBytes = length < 0 ? 0 : number(head.value(length));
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

  private static int single(RequestHead head, String name) {
    int index = head.find(name, 0);
    require(index < 0 || head.find(name, index + 1) < 0);
    return index;
  }

  private static long number(Bytes text) {
    require(text.length() > 0 && text.length() <= MAX_LENGTH_DIGITS);
    long number = 0;
    for (int i = 0; i < text.length(); i++) {
      int digit = text.array()[text.offset() + i] - '0';
      require(digit >= 0 && digit <= 9);
      number = 10 * number + digit;
    }
    return number;
  }
}
