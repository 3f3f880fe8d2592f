package com.tidewell.tideq.client;

/** Builds values of the {@code X-Amz-Target} header. */
public final class Actions {
  /** Stands for the target of a call in the Query protocol, whose body names the action. */
  public static final String QUERY = "Query";

  /** The same for a call to SNS, as its SDKs make it. */
  public static final String SNS_QUERY = "SnsQuery";

  /** Stands for the target of {@code GET /health/ready}, which is not signed. */
  public static final String READY = "Ready";

  private Actions() {}

  /** An action of the public API, such as {@code SendMessage}. */
  public static String sqs(String action) {
    return "AmazonSQS." + action;
  }

  /** An action on topics, which a node also takes in JSON. */
  public static String sns(String action) {
    return "AmazonSNS." + action;
  }

  /** An action of the admin API, such as {@code Status}. */
  public static String admin(String action) {
    return "TideqAdmin." + action;
  }
}
