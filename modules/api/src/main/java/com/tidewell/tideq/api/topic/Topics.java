package com.tidewell.tideq.api.topic;

/**
 * A topic is kept as a queue under a name that no client can give. So it is created, changed,
 * deleted, counted, backed up and recovered as one, and a publish is a send.
 */
public final class Topics {
  /** Begins the name of a topic's entry. It sorts after every character of a queue's name. */
  public static final String MARK = "~";

  private Topics() {}

  public static String entryName(String topic) {
    return MARK + topic;
  }

  public static boolean isTopic(String entryName) {
    return entryName.startsWith(MARK);
  }

  /** What clients call the topic or the queue. */
  public static String plainName(String entryName) {
    return isTopic(entryName) ? entryName.substring(MARK.length()) : entryName;
  }
}
