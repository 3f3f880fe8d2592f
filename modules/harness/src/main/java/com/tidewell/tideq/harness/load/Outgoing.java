package com.tidewell.tideq.harness.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A message to send. Its body begins with its key, by which the checker knows it again.
 *
 * @param hasDedupId without one, only attempts under the same invocation ID are the same message
 */
public record Outgoing(long key, int bodyChars, boolean hasDedupId, int delaySeconds) {
  /** What follows the key in every body. */
  static final String AFTER_KEY = ":é\n";

  /** The same, with a character for each of its bytes. */
  public static final String MARK = new String(AFTER_KEY.getBytes(UTF_8), ISO_8859_1);

  /** Enough of a body, from its mark on, that random bytes never look like it. */
  public static final Pattern TRACE = Pattern.compile(MARK + "[ -~]{24}");

  static final String ATTRIBUTE = "sender";

  /** The key of a body that no client of ours wrote. */
  private static final long STRANGER = -1;

  private static final int FIFO_GROUPS = 8;
  private static final int MOST_BODY_CHARS = 256 * 1024;
  private static final String FILLER =
      new SplittableRandom(0)
          .ints(2 * MOST_BODY_CHARS, ' ', '~' + 1)
          .mapToObj(Character::toString)
          .collect(Collectors.joining());

  public Outgoing delayed(int seconds) {
    return new Outgoing(key, bodyChars, hasDedupId, seconds);
  }

  Outgoing withoutDedupId() {
    return new Outgoing(key, bodyChars, false, delaySeconds);
  }

  /** Neighbours share a group, so that a batch has an order to keep. */
  int group() {
    return (int) (key / 3 % FIFO_GROUPS);
  }

  /** Half of the bodies of random length come with an attribute. The others' is empty. */
  String attribute() {
    return bodyChars % 2 == 1 ? "app-" + key : "";
  }

  String body() {
    int offset = (int) (key * 7919 % MOST_BODY_CHARS);
    return key + AFTER_KEY + FILLER.substring(offset, offset + bodyChars);
  }

  static long keyOf(String body) {
    try {
      return Long.parseLong(body, 0, Math.max(0, body.indexOf(':')), 10);
    } catch (NumberFormatException _) {
      return STRANGER;
    }
  }

  Map<String, Object> toRequest(TestQueue queue) {
    Map<String, Object> request = new LinkedHashMap<>();
    request.put("MessageBody", body());
    if (hasDedupId) {
      request.put("MessageDeduplicationId", "key-" + key);
    }
    if (!attribute().isEmpty()) {
      request.put(
          "MessageAttributes",
          Map.of(ATTRIBUTE, Map.of("DataType", "String", "StringValue", attribute())));
    }
    if (delaySeconds > 0) {
      request.put("DelaySeconds", delaySeconds);
    }
    // Every other standard queue is a fair one.
    if (queue.declared().fifo() || queue.declared().queue() % 2 == 1) {
      request.put("MessageGroupId", "group-" + group());
    }
    return request;
  }
}
