package com.tidewell.tideq.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Ascii;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The headers whose places are noted while a head is parsed, so that no search is needed. */
@SuppressWarnings("ImmutableEnumChecker") // Nothing writes to a name.
public enum Header {
  HOST,
  CONTENT_LENGTH,
  TRANSFER_ENCODING,
  CONNECTION,
  EXPECT,
  AUTHORIZATION,
  USER_AGENT,
  X_AMZ_DATE,
  X_AMZ_TARGET,
  X_AMZN_TRACE_ID,
  X_FORWARDED_FOR,
  AMZ_SDK_INVOCATION_ID,
  AWS_SDK_INVOCATION_ID,
  AMZ_SDK_REQUEST,
  AWS_SDK_RETRY,
  AMZ_SDK_RETRY;

  private static final Header[][] BY_LENGTH =
      IntStream.range(0, 32)
          .mapToObj(length ->
              Arrays.stream(values())
                  .filter(header -> header.text.length == length)
                  .toArray(Header[]::new))
          .toArray(Header[][]::new);

  private final byte[] text = Ascii.toLowerCase(name()).replace('_', '-').getBytes(ISO_8859_1);

  /** The name must be in lower case. */
  static @Nullable Header named(byte[] in, int start, int end) {
    if (end - start >= BY_LENGTH.length) return null;
    for (var header : BY_LENGTH[end - start]) {
      if (Arrays.equals(in, start, end, header.text, 0, header.text.length)) return header;
    }
    return null;
  }
}
