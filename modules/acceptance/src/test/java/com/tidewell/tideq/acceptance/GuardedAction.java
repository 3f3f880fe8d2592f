package com.tidewell.tideq.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CaseFormat;
import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Stream;
import software.amazon.awssdk.services.sns.SnsClient;
import software.amazon.awssdk.services.sqs.SqsClient;

/** A row of {@code guards.txt}, which explains the columns. */
record GuardedAction(
    String name,
    boolean changes,
    boolean isAudited,
    String right,
    String reach,
    String permission,
    String quota,
    int since,
    String request) {
  static List<GuardedAction> all() {
    try {
      return Resources.readLines(Resources.getResource("guards.txt"), UTF_8).stream()
          .filter(line -> !line.startsWith("#"))
          .map(Splitter.on(' ').omitEmptyStrings()::splitToList)
          .map(row ->
              new GuardedAction(
                  row.get(0),
                  row.get(1).equals("changes"),
                  row.get(2).equals("yes"),
                  row.get(3),
                  row.get(4),
                  row.get(5),
                  row.get(6),
                  Integer.parseInt(row.get(7)),
                  row.get(8)))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static List<GuardedAction> ofTenants() {
    return all().stream()
        .filter(action -> !List.of("admin", "none").contains(action.right))
        .toList();
  }

  static List<GuardedAction> ofAdmins() {
    return all().stream().filter(action -> action.right.equals("admin")).toList();
  }

  /** By the SDKs' own lists. */
  boolean isOfAws() {
    String method =
        CaseFormat.UPPER_CAMEL.to(CaseFormat.LOWER_CAMEL, name.substring(name.indexOf('.') + 1));
    return name.matches("STS.*|Monitoring.*|IAM.(Create|Update|Delete|List|Get)AccessKey.*")
        || Stream.of((name.startsWith("SNS.") ? SnsClient.class : SqsClient.class).getMethods())
            .anyMatch(each -> each.getName().equals(method));
  }

  boolean reaches(String... callers) {
    return List.of(callers).contains(reach);
  }

  boolean namesAQueueOrTopic() {
    return name.matches("S[QN]S.*") && !request.equals("{}");
  }

  /** As a policy writes it, such as {@code SQS:SendMessage}. */
  String policyAction() {
    return name.substring(0, name.indexOf('.')) + ":" + permission;
  }
}
