package com.tidewell.tideq.gateway.settings;

import com.google.common.base.Ascii;
import java.util.List;
import java.util.stream.Stream;

/** What a queue's owner can let other tenants do. Everything else is for the owner alone. */
public enum Permission {
  SEND("SendMessage"),
  RECEIVE("ReceiveMessage"),
  DELETE("DeleteMessage"),
  CHANGE_VISIBILITY("ChangeMessageVisibility"),
  GET_ATTRIBUTES("GetQueueAttributes"),
  GET_URL("GetQueueUrl"),
  LIST_SOURCES("ListDeadLetterSourceQueues"),
  PURGE("PurgeQueue");

  private final String action;

  Permission(String action) {
    this.action = action;
  }

  /**
   * What an action's name stands for, of all that can be shared. As in IAM, its case is ignored,
   * {@code *} is any text and {@code ?} any character.
   */
  public static List<Permission> named(String pattern) {
    String lower = Ascii.toLowerCase(pattern);
    return Stream.of(values())
        .filter(each -> matches(lower, Ascii.toLowerCase(each.action)))
        .toList();
  }

  /** Only the last star is ever retried. A regular expression would try them all, for seconds. */
  private static boolean matches(String pattern, String name) {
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

  public String action() {
    return action;
  }
}
