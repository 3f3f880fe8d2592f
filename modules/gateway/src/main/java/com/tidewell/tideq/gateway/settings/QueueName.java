package com.tidewell.tideq.gateway.settings;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.gateway.wire.Slice;
import com.tidewell.tideq.gateway.wire.SqsError;
import com.tidewell.tideq.gateway.wire.SqsException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A queue's account and name, which its URL and its ARN both spell out. */
public record QueueName(long account, String name) {
  public static final int MAX_LENGTH = 80;

  private static final String FIFO_SUFFIX = ".fifo";
  public static final int ACCOUNT_DIGITS = 12;
  private static final Pattern ARN = Pattern.compile("arn:aws[a-z-]*:sqs:[^:]*:(\\d{12}):([^:]+)");
  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');
  private static final CharMatcher WORD =
      DIGIT
          .or(CharMatcher.inRange('a', 'z'))
          .or(CharMatcher.inRange('A', 'Z'))
          .or(CharMatcher.anyOf("_-"))
          .precomputed();

  public static QueueName of(Queue queue) {
    return new QueueName(queue.account(), queue.name());
  }

  /** Takes a URL, whose host is ignored, or a path, or the bare name of a queue of the caller. */
  public static QueueName fromUrl(Slice url, long caller) {
    var name = new Slice();
    long account = split(url, caller, name);
    if (account < 0)
      throw SqsError.INVALID_ADDRESS.because("A queue's URL must end with /ACCOUNT/NAME.");
    return existing(account, name.abridged());
  }

  /**
   * Finds the name in such a URL, and returns the account, which is negative if it is malformed.
   */
  public static long split(Slice url, long caller, Slice name) {
    byte[] text = url.array();
    int first = url.start();
    int end = url.end() > first && text[url.end() - 1] == '/' ? url.end() - 1 : url.end();
    int slash = end - 1;
    while (slash >= first && text[slash] != '/') slash--;
    name.set(text, slash + 1, end - slash - 1);
    if (slash < first) return caller;
    int start = slash - ACCOUNT_DIGITS;
    if (start < first || (start > first && text[start - 1] != '/')) return -1;
    long account = 0;
    for (int i = 0; i < ACCOUNT_DIGITS; i++) {
      int digit = text[start + i] - '0';
      if (digit < 0 || digit > 9) return -1;
      account = 10 * account + digit;
    }
    return account;
  }

  /** Null if it is not the ARN of a queue. The region is ignored: a cluster answers for any. */
  public static @Nullable QueueName fromArn(String arn) {
    var parts = ARN.matcher(arn);
    return parts.matches() && isValid(parts.group(2))
        ? new QueueName(Long.parseLong(parts.group(1)), parts.group(2))
        : null;
  }

  /** For a queue that is said to exist, which one with an invalid name cannot. */
  public static QueueName existing(long account, String name) {
    if (isValid(name)) return new QueueName(account, name);
    throw SqsError.QUEUE_DOES_NOT_EXIST.because(
        "The specified queue does not exist, and no queue could have that name. A URL, a name and an ARN cannot stand for each other.");
  }

  /** The same words for a queue that is absent and for one that the caller may not see. */
  public static SqsException notFound() {
    return SqsError.QUEUE_DOES_NOT_EXIST.because(
        "The specified queue does not exist, or you do not have access to it. Check its name, and the account ID in its URL.");
  }

  public static boolean isValid(String name) {
    return name.length() <= MAX_LENGTH && isWellSpelt(name);
  }

  /** The same at any length, as topics may have longer names. */
  public static boolean isWellSpelt(String name) {
    String stem = isFifo(name) ? name.substring(0, name.length() - FIFO_SUFFIX.length()) : name;
    return !stem.isEmpty() && WORD.matchesAllOf(stem);
  }

  public static boolean isFifo(String name) {
    return name.endsWith(FIFO_SUFFIX);
  }

  /** The rule for queue names, which batch entry IDs and permission labels share. */
  public static boolean isWord(String text) {
    return !text.isEmpty() && text.length() <= MAX_LENGTH && WORD.matchesAllOf(text);
  }

  public static boolean isWord(Slice text) {
    for (int i = 0; i < text.length(); i++) {
      if (!WORD.matches((char) text.at(i))) return false;
    }
    return !text.isEmpty() && text.length() <= MAX_LENGTH;
  }

  /** Negative unless the text is twelve digits. */
  public static long parseAccount(String text) {
    return text.length() == ACCOUNT_DIGITS && DIGIT.matchesAllOf(text) ? Long.parseLong(text) : -1;
  }

  public static String accountId(long account) {
    return Strings.padStart(Long.toString(account), ACCOUNT_DIGITS, '0');
  }

  public String url(String base) {
    return base + "/" + accountId(account) + "/" + name;
  }

  public String arn(String region) {
    return "arn:"
        + Partitions.of(region)
        + ":sqs:"
        + region
        + ":"
        + accountId(account)
        + ":"
        + name;
  }
}
