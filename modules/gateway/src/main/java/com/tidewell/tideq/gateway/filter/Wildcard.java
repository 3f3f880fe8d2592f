package com.tidewell.tideq.gateway.filter;

/** A pattern in which only a star is special. It is matched in one pass over the text. */
final class Wildcard {
  /** With no two stars in a row. */
  private final String pattern;

  private final int firstStar;
  private final int lastStar;

  /**
   * For each place between those stars, where to go on in the pattern if the text differs there, as
   * Knuth, Morris and Pratt do. The first place after a star is its own.
   */
  private final int[] fallbacks;

  Wildcard(String given) {
    pattern = given.replaceAll("\\*+", "*");
    firstStar = pattern.indexOf('*');
    lastStar = pattern.lastIndexOf('*');
    fallbacks = new int[lastStar + 1];
    for (int at = firstStar + 1; at < lastStar; at++) {
      if (pattern.charAt(at - 1) == '*') fallbacks[at] = at;
      else if (fallbacks[at - 1] == at - 1) fallbacks[at] = at - 1;
      else fallbacks[at] = advance(fallbacks[at - 1], pattern.charAt(at - 1));
    }
  }

  boolean matches(String text, Effort effort) {
    effort.read(Math.min(text.length(), pattern.length()));
    if (firstStar < 0) return text.equals(pattern);
    int tail = pattern.length() - lastStar - 1;
    int end = text.length() - tail;
    if (end < firstStar
        || !text.regionMatches(0, pattern, 0, firstStar)
        || !text.regionMatches(end, pattern, lastStar + 1, tail)) return false;
    if (firstStar < lastStar) effort.read(end - firstStar);
    int at = firstStar + 1;
    for (int i = firstStar; i < end && at < lastStar; i++) {
      at = advance(at, text.charAt(i));
      if (pattern.charAt(at) == '*') at++;
    }
    return at > lastStar;
  }

  private int advance(int at, char next) {
    while (pattern.charAt(at) != next && fallbacks[at] != at) at = fallbacks[at];
    return pattern.charAt(at) == next ? at + 1 : at;
  }
}
