package com.tidewell.tideq.gateway.settings;

import com.tidewell.tideq.gateway.policy.Glob;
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
  PURGE("PurgeQueue"),
  /** On a topic. */
  PUBLISH("Publish");

  private final String action;

  Permission(String action) {
    this.action = action;
  }

  /**
   * What an action's name stands for, of all that can be shared. As in IAM, its case is ignored,
   * {@code *} is any text and {@code ?} any character.
   */
  public static List<Permission> named(String pattern) {
    return Stream.of(values())
        .filter(each -> Glob.matchesIgnoringCase(pattern, each.action))
        .toList();
  }

  public String action() {
    return action;
  }
}
