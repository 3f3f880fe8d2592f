package com.tidewell.tideq.gateway.policy;

import org.jspecify.annotations.Nullable;

/**
 * What a policy is asked about.
 *
 * @param principal an account's twelve digits, or a service's name
 * @param action without its service, such as {@code SendMessage}
 * @param source what a service acts for. A client's own call has none, and cannot claim one.
 */
public record AccessRequest(
    String principal, String action, boolean isSecure, @Nullable Arn source) {
  static final String TOPICS = "sns.amazonaws.com";

  public static AccessRequest byAccount(long account, String action, boolean isSecure) {
    return new AccessRequest(Arn.accountId(account), action, isSecure, null);
  }

  /** A delivery never leaves the cluster, so it counts as secure. */
  public static AccessRequest byTopic(String topicArn, String action) {
    return new AccessRequest(TOPICS, action, true, Arn.parse(topicArn));
  }
}
