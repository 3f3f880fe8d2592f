package com.tidewell.tideq.gateway.policy;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;

/** An ARN, or a pattern of them, without its partition and region: a cluster answers for any. */
public record Arn(String service, String account, String name) {
  private static final int FIELDS = 6;
  private static final int ACCOUNT_DIGITS = 12;

  static Arn parse(String text) {
    if (text.equals("*")) return new Arn("*", "*", "*");
    var fields = Splitter.on(':').limit(FIELDS).splitToList(text);
    if (fields.size() < FIELDS || !fields.getFirst().equals("arn"))
      throw new InvalidPolicyException("An ARN must be * or have all six fields.");
    var arn = new Arn(fields.get(2), fields.get(4), fields.get(5));
    if (arn.service.contains("${") || arn.account.contains("${") || arn.name.contains("${"))
      throw new InvalidPolicyException("An ARN's service, account and name can have no variables.");
    return arn;
  }

  static String accountId(long account) {
    return Strings.padStart(Long.toString(account), ACCOUNT_DIGITS, '0');
  }

  /** As in IAM, a wildcard stays within its field. */
  boolean matches(Arn other) {
    return Glob.matches(service, other.service)
        && Glob.matches(account, other.account)
        && Glob.matches(name, other.name);
  }
}
