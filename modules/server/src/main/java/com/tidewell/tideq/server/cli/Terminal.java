package com.tidewell.tideq.server.cli;

import java.time.Duration;
import java.util.HexFormat;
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

  static String safeLine(String text) {
    return safe(text).replace("\n", "\\n").replace("\t", "\\t");
  }

  /** The two largest units, such as {@code 3h 5m}. */
  static String age(long seconds) {
    var age = Duration.ofSeconds(seconds);
    if (age.toDays() > 0) return age.toDays() + "d " + age.toHoursPart() + "h";
    if (age.toHours() > 0) return age.toHours() + "h " + age.toMinutesPart() + "m";
    return age.toMinutes() > 0 ? age.toMinutes() + "m " + age.toSecondsPart() + "s" : seconds + "s";
  }
}
