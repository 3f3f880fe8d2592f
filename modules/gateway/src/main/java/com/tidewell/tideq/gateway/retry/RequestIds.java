package com.tidewell.tideq.gateway.retry;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.tidewell.tideq.gateway.http.HttpCall;
import java.util.Arrays;

/**
 * Tells whether the copies of a request may be one call. It parses no body, as the request may be
 * unverified, so a message that merely quotes a parameter's name counts too.
 */
public final class RequestIds {
  private static final byte[] DEDUP_ID = "MessageDeduplicationId".getBytes(ISO_8859_1);

  /** A FIFO queue may make the dedup ID from the content. */
  private static final byte[] GROUP_ID = "MessageGroupId".getBytes(ISO_8859_1);

  private RequestIds() {}

  /** An invocation ID, or a message's dedup ID. */
  public static boolean mayHaveOne(HttpCall call) {
    var head = call.headers();
    return Invocation.hasId(head)
        || mayHoldDedupId(head.array(), head.queryStart(), head.queryEnd())
        || mayHoldDedupId(call.bodyArray(), 0, call.bodyLength());
  }

  private static boolean mayHoldDedupId(byte[] text, int start, int end) {
    for (int at = start; at < end; at++) {
      if (isAt(DEDUP_ID, text, at, end) || isAt(GROUP_ID, text, at, end)) return true;
    }
    return false;
  }

  private static boolean isAt(byte[] name, byte[] text, int at, int end) {
    return text[at] == name[0]
        && Arrays.equals(name, 0, name.length, text, at, Math.min(end, at + name.length));
  }
}
