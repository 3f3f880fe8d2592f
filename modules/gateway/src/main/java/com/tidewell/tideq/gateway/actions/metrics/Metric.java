package com.tidewell.tideq.gateway.actions.metrics;

import com.tidewell.tideq.api.metrics.Sample;

/** The metrics of SQS that a queue's history has. */
enum Metric {
  SENT("NumberOfMessagesSent"),
  RECEIVED("NumberOfMessagesReceived"),
  DELETED("NumberOfMessagesDeleted"),
  VISIBLE("ApproximateNumberOfMessagesVisible"),
  IN_FLIGHT("ApproximateNumberOfMessagesNotVisible"),
  DELAYED("ApproximateNumberOfMessagesDelayed"),
  OLDEST_AGE("ApproximateAgeOfOldestMessage");

  static final String NAMESPACE = "AWS/SQS";
  static final String DIMENSION = "QueueName";

  final String awsName;

  Metric(String awsName) {
    this.awsName = awsName;
  }

  String unit() {
    return this == OLDEST_AGE ? "Seconds" : "Count";
  }

  /** Whether it counts events, and is no level. */
  boolean addsUp() {
    return this == SENT || this == RECEIVED || this == DELETED;
  }

  long in(Sample sample) {
    return switch (this) {
      case SENT -> sample.sent();
      case RECEIVED -> sample.received();
      case DELETED -> sample.deleted();
      case VISIBLE -> sample.visible();
      case IN_FLIGHT -> sample.inFlight();
      case DELAYED -> sample.delayed();
      case OLDEST_AGE -> sample.oldestAgeSeconds();
    };
  }
}
