package com.tidewell.tideq.gateway.settings;

import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.gateway.wire.SqsException;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Which queues may name this one as their dead-letter target. */
record RedriveAllowPolicy(boolean allowsAll, List<QueueName> sources) {
  static final String ATTRIBUTE = QueueSettings.REDRIVE_ALLOW_POLICY;

  private static final int MAX_SOURCES = 10;

  static boolean allows(QueueSettings target, QueueName source) {
    String text = target.documents().get(ATTRIBUTE);
    if (text == null) return true;
    var policy = parse(text);
    return policy.allowsAll || policy.sources.contains(source);
  }

  static RedriveAllowPolicy parse(String text) {
    var policy = Documents.parse(ATTRIBUTE, text);
    Documents.allowOnly(ATTRIBUTE, policy, "redrivePermission", "sourceQueueArns");
    String permission = Documents.text(policy.path("redrivePermission"));
    if (!List.of("allowAll", "denyAll", "byQueue").contains(permission))
      throw invalid("redrivePermission must be allowAll, denyAll or byQueue.");
    var sources =
        Documents.items(policy.path("sourceQueueArns")).stream()
            .map(RedriveAllowPolicy::source)
            .toList();
    if (permission.equals("byQueue") == sources.isEmpty() || sources.size() > MAX_SOURCES) {
      throw invalid(
          "byQueue, and only byQueue, takes from 1 to " + MAX_SOURCES + " sourceQueueArns.");
    }
    return new RedriveAllowPolicy(permission.equals("allowAll"), sources);
  }

  private static QueueName source(JsonNode arn) {
    var source = QueueName.fromArn(Documents.text(arn));
    if (source == null) throw invalid("Each of sourceQueueArns must be the ARN of a queue.");
    return source;
  }

  private static SqsException invalid(String reason) {
    return Documents.invalid(ATTRIBUTE, reason);
  }
}
