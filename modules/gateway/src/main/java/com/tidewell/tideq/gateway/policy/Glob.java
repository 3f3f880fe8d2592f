package com.tidewell.tideq.gateway.policy;

import com.google.common.base.Ascii;

/** IAM's wildcards: {@code *} is any text, and {@code ?} any character. */
public final class Glob {
  private Glob() {}

  public static boolean matchesIgnoringCase(String pattern, String name) {
    return matches(Ascii.toLowerCase(pattern), Ascii.toLowerCase(name));
  }

  /**
   * The name is in ASCII. It keeps a bit for each length of the name that the pattern can have
   * matched so far, and so never goes back: retrying a star takes quadratic time.
   */
  public static boolean matches(String pattern, String name) {
    if (!isPartial(pattern)) return pattern.equals("*") || pattern.equals(name);
    int words = name.length() / Long.SIZE + 1;
    long[] placesOf = new long[(Ascii.MAX + 1) * words];
    for (int i = 0; i < name.length(); i++) {
      if (name.charAt(i) <= Ascii.MAX) placesOf[name.charAt(i) * words + i / Long.SIZE] |= 1L << i;
    }
    long[] matched = new long[words];
    matched[0] = 1;
    for (int at = 0; at < pattern.length(); at++) {
      char wanted = pattern.charAt(at);
      if (wanted == '*') addAllLonger(matched);
      else if (wanted > Ascii.MAX || !extend(matched, wanted, placesOf)) return false;
    }
    return (matched[words - 1] >>> name.length() & 1) != 0;
  }

  private static void addAllLonger(long[] matched) {
    long shorter = 0;
    for (int i = 0; i < matched.length; i++) {
      matched[i] = shorter != 0 ? -1 : matched[i] | -matched[i];
      shorter = matched[i];
    }
  }

  /** Returns whether any match is left. */
  private static boolean extend(long[] matched, char wanted, long[] placesOf) {
    long carried = 0;
    long any = 0;
    for (int i = 0; i < matched.length; i++) {
      long going = matched[i] & (wanted == '?' ? -1 : placesOf[wanted * matched.length + i]);
      matched[i] = going << 1 | carried;
      carried = going >>> (Long.SIZE - 1);
      any |= going;
    }
    return any != 0;
  }

  /** Whether it has a wildcard, and is more than a lone star. */
  static boolean isPartial(String pattern) {
    return !pattern.equals("*") && (pattern.contains("*") || pattern.contains("?"));
  }
}
