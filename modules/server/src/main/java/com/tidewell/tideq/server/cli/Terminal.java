package com.tidewell.tideq.server.cli;

import com.google.common.base.Joiner;
import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** What passes between a command and the person who runs it. */
final class Terminal {
  private static final Pattern UNSAFE =
      Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}&&[^\\n\\t]]");

  private Terminal() {}

  /**
   * Spells out every character that could drive a terminal or reorder its text. The escapes are
   * JSON's, so JSON stays valid and keeps its meaning.
   */
  static String safe(String text) {
    return UNSAFE
        .matcher(text)
        .replaceAll(match ->
            match
                .group()
                .chars()
                .mapToObj(c -> "\\\\u" + HexFormat.of().toHexDigits((char) c))
                .collect(Collectors.joining()));
  }

  @SuppressWarnings("SystemConsoleNull") // It is null again, without a terminal, since JDK 25.
  static boolean isInteractive() {
    var console = System.console();
    return console != null && console.isTerminal();
  }

  static String safeLine(String text) {
    return safe(text).replace("\n", "\\n").replace("\t", "\\t");
  }

  static String counted(long count, String noun) {
    return count + " " + noun + (count == 1 ? "" : "s");
  }

  static String bytes(long bytes) {
    return bytes < 1L << 30
        ? (bytes >> 20) + " MiB"
        : String.format(Locale.ROOT, "%.1f GiB", bytes / (double) (1L << 30));
  }

  /** The first few, and how many more there are. */
  static String some(List<?> items, int most, String separator) {
    String first = Joiner.on(separator).join(Iterables.limit(items, most));
    return items.size() <= most
        ? first
        : first + separator + "and " + (items.size() - most) + " more";
  }

  /** The two largest units, such as {@code 3h 5m}. */
  static String age(long seconds) {
    var age = Duration.ofSeconds(seconds);
    if (age.toDays() > 0) return age.toDays() + "d " + age.toHoursPart() + "h";
    if (age.toHours() > 0) return age.toHours() + "h " + age.toMinutesPart() + "m";
    return age.toMinutes() > 0 ? age.toMinutes() + "m " + age.toSecondsPart() + "s" : seconds + "s";
  }
}
