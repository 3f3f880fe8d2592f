package com.tidewell.tideq.server.cli;

import com.google.common.base.CaseFormat;
import com.tidewell.tideq.client.CallFailedException;
import com.tidewell.tideq.client.Outcome;
import java.util.Map;
import java.util.regex.Pattern;
import picocli.CommandLine.Model.CommandSpec;

/** Puts a failed call in the words of the command line, and says what to do about it. */
final class Advice {
  private static final Pattern INVALID =
      Pattern.compile(
          "Value for parameter (\\w+) is invalid|Invalid value for the attribute (\\w+)");
  private static final Pattern MISSING =
      Pattern.compile("The request must contain the parameter (\\w+)");

  /** The admin API needs no entries, since its parameters are named as the options are. */
  private static final Map<String, String> OPTIONS =
      Map.of(
          "MaxNumberOfMessages", "--max",
          "WaitTimeSeconds", "--wait-seconds",
          "VisibilityTimeout", "--visibility-seconds",
          "MessageRetentionPeriod", "--retention-seconds",
          "RedrivePolicy", "--dead-letter",
          "MessageGroupId", "--group",
          "MessageDeduplicationId", "--dedup-id",
          "DestinationArn", "--to",
          "MaxNumberOfMessagesPerSecond", "--per-second");

  private static final Map<String, String> POSITIONALS =
      Map.of("SourceArn", "DEAD_LETTER_QUEUE", "QueueName", "NAME", "MessageId", "MESSAGE_ID");

  private Advice() {}

  static String on(CallFailedException failure, CommandSpec command) {
    if (!(failure.outcome() instanceof Outcome.Answered answer)
        || answer.errorMessage().isEmpty()) {
      return onNoAnswer(String.valueOf(failure.getMessage()));
    }
    String text =
        INVALID
            .matcher(answer.errorMessage())
            .replaceFirst(match ->
                option(match.group(match.group(1) != null ? 1 : 2), command) + " is invalid")
            .replace(" Reason: ", " ");
    text =
        MISSING
            .matcher(text)
            .replaceFirst(match -> "This needs " + option(match.group(1), command));
    return text + remedy(failure) + " (" + answer.errorCode() + ")";
  }

  private static String onNoAnswer(String reason) {
    if (reason.contains("NotSslRecordException"))
      return "the node speaks plain HTTP. Begin its endpoint with http://.";
    if (!reason.contains("certification path")) return reason;
    return "the node's certificate is from an authority that is not trusted here. With TIDEQ_ENDPOINT, set"
        + " TIDEQ_CA_FILE to the cluster's ca.pem. A cluster file needs it as caCertificate.";
  }

  /** The option or argument that sets the parameter, or its own name if the command has none. */
  private static String option(String parameter, CommandSpec command) {
    for (var positional : command.positionalParameters()) {
      if (positional.paramLabel().equals(POSITIONALS.get(parameter)))
        return positional.paramLabel();
    }
    String option =
        OPTIONS.getOrDefault(
            parameter, "--" + CaseFormat.LOWER_CAMEL.to(CaseFormat.LOWER_HYPHEN, parameter));
    return command.findOption(option) == null ? parameter : option;
  }

  private static String remedy(CallFailedException failure) {
    return switch (failure.errorCode()) {
      case "QueueNameExists" ->
          " See them with 'tideq queue show', and change them with 'tideq queue set'.";
      case "NoSuchTenant" -> " See 'tideq tenant list'.";
      case "InvalidClientTokenId" ->
          failure.isAdminCall()
              ? " The cluster file is another cluster's, or is from before 'tideq admin-key rotate'."
              : " Check TIDEQ_ACCESS_KEY and the cluster file. An operator makes keys with 'tideq key create'.";
      case "ReceiptHandleIsInvalid" -> " 'tideq receive' prints a new one.";
      case "RequestThrottled", "Throttling" ->
          " An operator can raise the limit with 'tideq quota set'.";
      case "ServiceUnavailable" -> " 'tideq status' shows which nodes and shards are down.";
      default -> "";
    };
  }
}
