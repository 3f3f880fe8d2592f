package com.tidewell.tideq.gateway.settings;

import com.google.common.primitives.Ints;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.gateway.wire.Params;
import com.tidewell.tideq.gateway.wire.SqsException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Where a queue's messages go once they have been received too often. */
public record RedrivePolicy(String targetArn, QueueName target, int maxReceiveCount) {
  static final String ATTRIBUTE = "RedrivePolicy";

  private static final int MAX_RECEIVE_COUNT = 1_000;

  /** The policy that these attributes set, or null if they leave it alone or remove it. */
  public static @Nullable RedrivePolicy in(Map<String, String> attributes, QueueName source) {
    String text = attributes.getOrDefault(ATTRIBUTE, "");
    return text.isEmpty() ? null : parse(text, source);
  }

  static RedrivePolicy parse(String text, QueueName source) {
    var policy = Documents.parse(ATTRIBUTE, text);
    Documents.allowOnly(ATTRIBUTE, policy, "deadLetterTargetArn", "maxReceiveCount");
    Integer count = Ints.tryParse(Documents.text(policy.path("maxReceiveCount")));
    if (count == null || count < 1 || count > MAX_RECEIVE_COUNT)
      throw invalid("maxReceiveCount must be from 1 to " + MAX_RECEIVE_COUNT + ".");
    String arn = Documents.text(policy.path("deadLetterTargetArn"));
    var target = QueueName.fromArn(arn);
    if (target == null) throw invalid("deadLetterTargetArn must be the ARN of a queue.");
    if (target.account() != source.account())
      throw invalid("The dead-letter target must belong to the same account.");
    if (target.equals(source)) throw invalid("A queue cannot be its own dead-letter target.");
    return new RedrivePolicy(arn, target, count);
  }

  public static SqsException noSuchTarget() {
    return invalid("The dead-letter target does not exist.");
  }

  /** The rule for the source's shards, if the target queue takes dead letters from that source. */
  public Rules.DeadLetter rule(QueueName source, Queue targetQueue) {
    if (targetQueue.settings().rules().fifo() != QueueName.isFifo(source.name())) {
      throw invalid(
          "The dead-letter target must be of the same type, standard or FIFO, as its source.");
    }
    if (!RedriveAllowPolicy.allows(targetQueue.settings(), source)) {
      throw invalid("The RedriveAllowPolicy of the dead-letter target does not allow this queue.");
    }
    return new Rules.DeadLetter(targetQueue.parts().getFirst(), maxReceiveCount);
  }

  /** As SQS shows it, with the count as a number however it was given. */
  String toJson() {
    return Documents.object()
        .put("deadLetterTargetArn", targetArn)
        .put("maxReceiveCount", maxReceiveCount)
        .toString();
  }

  private static SqsException invalid(String reason) {
    return Params.invalid(ATTRIBUTE, reason);
  }
}
