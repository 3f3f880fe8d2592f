package com.tidewell.tideq.server.cli;

import com.tidewell.tideq.server.UserException;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;

/** The options that set a queue's attributes. */
final class QueueOptions {
  static final int DEFAULT_MAX_RECEIVES = 5;

  @Option(
      names = "--visibility-seconds",
      paramLabel = "N",
      description = "How long a receive hides a message (30).")
  private @Nullable Integer visibilitySeconds;

  @Option(
      names = "--retention-seconds",
      paramLabel = "N",
      description = "How long a message is kept (4 days).")
  private @Nullable Integer retentionSeconds;

  @Option(
      names = "--dead-letter",
      paramLabel = "QUEUE",
      description = "Where messages go that keep failing.")
  private @Nullable String deadLetter;

  @Option(
      names = "--max-receives",
      paramLabel = "N",
      description = "Deliveries before a message goes there (as before, or 5).")
  private @Nullable Integer maxReceives;

  @Option(
      names = "--width",
      paramLabel = "N",
      description = "How many shards share its traffic (1). It can only be raised.")
  private @Nullable Integer width;

  @Option(
      names = "--attribute",
      paramLabel = "NAME=VALUE",
      description = "Any other SQS queue attribute.")
  private Map<String, String> others = new TreeMap<>();

  /** The second argument gives the queue's RedrivePolicy so far, or an empty string. */
  Map<String, String> attributes(TenantSession session, Supplier<String> redrivePolicy) {
    UserException.require(
        maxReceives == null || deadLetter != null, "--max-receives needs --dead-letter QUEUE");
    var attributes = new TreeMap<>(others);
    if (width != null) attributes.put("Width", width.toString());
    if (visibilitySeconds != null)
      attributes.put("VisibilityTimeout", visibilitySeconds.toString());
    if (retentionSeconds != null)
      attributes.put("MessageRetentionPeriod", retentionSeconds.toString());
    if (deadLetter != null) {
      var policy =
          Map.of(
              "deadLetterTargetArn",
              session.arn(deadLetter),
              "maxReceiveCount",
              Objects.requireNonNullElseGet(
                  maxReceives,
                  () ->
                      JsonMapper.shared()
                          .readTree(redrivePolicy.get())
                          .path("maxReceiveCount")
                          .asInt(DEFAULT_MAX_RECEIVES)));
      attributes.put("RedrivePolicy", JsonMapper.shared().writeValueAsString(policy));
    }
    return attributes;
  }
}
