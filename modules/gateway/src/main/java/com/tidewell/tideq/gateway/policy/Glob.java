package com.tidewell.tideq.gateway.policy;

import com.google.common.base.Ascii;

/** IAM's wildcards: {@code *} is any text, and {@code ?} any character. */
public final class Glob {
  private Glob() {}

  public static boolean matchesIgnoringCase(String pattern, String name) {
    return matches(Ascii.toLowerCase(pattern), Ascii.toLowerCase(name));
  }

  /** Only the last star is ever retried. A regular expression would try them all, for seconds. */
  static boolean matches(String pattern, String name) {
    int at = 0;
    int afterStar = -1;
    int starEnd = 0;
    for (int matched = 0; matched < name.length(); ) {
      char wanted = at < pattern.length() ? pattern.charAt(at) : 0;
      if (wanted == '*') {
        afterStar = ++at;
        starEnd = matched;
      } else if (wanted == '?' || wanted == name.charAt(matched)) {
        at++;
        matched++;
      } else if (afterStar >= 0) {
        at = afterStar;
        matched = ++starEnd;
      } else {
        return false;
      }
    }
    return pattern.chars().skip(at).allMatch(c -> c == '*');
  }

  /** Whether it has a wildcard, and is more than a lone star. */
  static boolean isPartial(String pattern) {
    return !pattern.equals("*") && (pattern.contains("*") || pattern.contains("?"));
  }
}
