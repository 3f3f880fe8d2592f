package com.tidewell.tideq.gateway.topic;

import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.topic.Topics;
import com.tidewell.tideq.gateway.settings.Partitions;
import com.tidewell.tideq.gateway.settings.QueueName;
import com.tidewell.tideq.gateway.wire.Params;
import java.util.regex.Pattern;

/** A topic's account and name, which its ARN spells out. */
public record TopicName(long account, String name) {
  private static final int MAX_LENGTH = 256;
  private static final Pattern REGION = Pattern.compile("arn:[^:]*:sns:([a-z0-9-]{1,32}):");
  private static final int ARN_FIELDS = 6;

  /** A subscription's ARN is its topic's, and then its ID. */
  public record SubscriptionArn(TopicName topic, String id) {
    public static SubscriptionArn parse(String arn) {
      int colon = Math.max(0, arn.lastIndexOf(':'));
      return new SubscriptionArn(
          fromArn("SubscriptionArn", arn.substring(0, colon)), arn.substring(colon + 1));
    }
  }

  public static TopicName of(Queue entry) {
    return new TopicName(entry.account(), Topics.plainName(entry.name()));
  }

  /** The region is ignored: a cluster answers for any. */
  public static TopicName fromArn(String parameter, String arn) {
    String[] fields = arn.split(":", ARN_FIELDS);
    long account = fields.length == ARN_FIELDS ? QueueName.parseAccount(fields[4]) : -1;
    if (account < 0 || !fields[0].equals("arn") || !fields[2].equals("sns") || !isValid(fields[5]))
      throw SnsErrors.invalid(parameter, "It is not a valid ARN.");
    return new TopicName(account, fields[5]);
  }

  /** The topic that a publish names. */
  public static TopicName publishedTo(Params params) {
    if (params.has("PhoneNumber")) throw SnsErrors.invalid("PhoneNumber", SnsErrors.QUEUES_ONLY);
    String parameter = parameterIn(params);
    return fromArn(parameter, params.text(parameter));
  }

  /** That of the ARN which a publish names, since its subscribers know the topic by that. */
  public static String regionPublishedTo(Params params, String ifNone) {
    var region = REGION.matcher(params.text(parameterIn(params)));
    return region.lookingAt() ? region.group(1) : ifNone;
  }

  private static String parameterIn(Params params) {
    return params.has("TargetArn") && !params.has("TopicArn") ? "TargetArn" : "TopicArn";
  }

  public static boolean isValid(String name) {
    return name.length() <= MAX_LENGTH && QueueName.isWellSpelt(name);
  }

  /** Its name in the catalog. */
  public QueueName entry() {
    return new QueueName(account, Topics.entryName(name));
  }

  public boolean isFifo() {
    return QueueName.isFifo(name);
  }

  public String arn(String region) {
    return "arn:"
        + Partitions.of(region)
        + ":sns:"
        + region
        + ":"
        + QueueName.accountId(account)
        + ":"
        + name;
  }
}
