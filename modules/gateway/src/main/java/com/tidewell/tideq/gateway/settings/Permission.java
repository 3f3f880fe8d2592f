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

  /** What an action's name, or {@code *}, stands for. Empty if it cannot be shared. */
  public static List<Permission> named(String action) {
    return Stream.of(values())
        .filter(each -> action.equals("*") || Ascii.equalsIgnoreCase(each.action, action))
        .toList();
  }

  public String action() {
    return action;
  }
}
