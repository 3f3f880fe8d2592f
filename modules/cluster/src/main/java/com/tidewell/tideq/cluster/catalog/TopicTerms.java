package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/**
 * The settings of a queue that its topics' links follow.
 *
 * @param policy empty if it has none
 */
public record TopicTerms(int delaySeconds, String policy) implements Encodable {
  private static final String POLICY = "Policy";

  public static TopicTerms of(Queue queue) {
    var settings = queue.settings();
    return new TopicTerms(settings.delaySeconds(), settings.documents().getOrDefault(POLICY, ""));
  }

  public Queue appliedTo(Queue queue) {
    var settings =
        queue
            .settings()
            .with(draft -> {
              draft.delaySeconds = delaySeconds;
              if (policy.isEmpty()) draft.documents.remove(POLICY);
              else draft.documents.put(POLICY, policy);
            });
    return queue.withSettings(settings, queue.modifiedSeconds());
  }

  @Override
  public void encode(Encoder out) {
    out.number(delaySeconds).text(policy);
  }

  static TopicTerms decode(Decoder in) {
    return new TopicTerms(in.smallNumber(), in.text());
  }
}
