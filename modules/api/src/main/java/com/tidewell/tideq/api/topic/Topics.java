package com.tidewell.tideq.api.topic;

import com.tidewell.tideq.api.QueueSettings;
import java.util.SortedMap;

/**
 * A topic is kept as a queue under a name that no client can give. So it is created, changed,
 * deleted, counted, backed up and recovered as one, and a publish is a send.
 */
public final class Topics {
  /** Begins the name of a topic's entry. It sorts after every character of a queue's name. */
  public static final String MARK = "~";

  /** Begins the key of a subscription's document. Its queue's account, a colon and name follow. */
  public static final String SUBSCRIPTION_KEY = "Subscription:";

  private static final String AFTER_SUBSCRIPTIONS = "Subscription;";

  private Topics() {}

  /** The documents of a topic's subscriptions. */
  public static SortedMap<String, String> subscriptions(QueueSettings topic) {
    return topic.documents().subMap(SUBSCRIPTION_KEY, AFTER_SUBSCRIPTIONS);
  }

  public static long subscriberAccount(String subscriptionKey) {
    return Long.parseLong(subscriptionKey.split(":", 3)[1]);
  }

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
