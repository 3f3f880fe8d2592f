package com.tidewell.tideq.gateway.settings;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.tidewell.tideq.api.AlreadySoException;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.gateway.wire.Params;
import com.tidewell.tideq.gateway.wire.SqsError;
import com.tidewell.tideq.gateway.wire.SqsException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A queue's access policy. Only statements that allow named accounts some actions are evaluated, so
 * a policy with anything else in it, such as a denial or a condition, is refused.
 */
public final class Policy {
  static final String ATTRIBUTE = "Policy";

  private static final int MAX_STATEMENTS = 20;
  private static final int CACHED_CHARACTERS = 512 << 10;
  private static final String ACTION_PREFIX = "SQS:";
  private static final Pattern PRINCIPAL =
      Pattern.compile("(\\d{12})|arn:aws[a-z-]*:iam::(\\d{12}):root");

  private record Grant(Set<Long> accounts, Set<Permission> permissions) {}

  /** Saves parsing a policy for each call by another tenant. */
  private static final LoadingCache<String, List<Grant>> GRANTS =
      CacheBuilder.newBuilder()
          .maximumWeight(CACHED_CHARACTERS)
          .<String, List<Grant>>weigher((text, _) -> text.length())
          .build(
              CacheLoader.from(text ->
                  statements(Documents.parse(ATTRIBUTE, text)).stream()
                      .map(Policy::grant)
                      .toList()));

  private Policy() {}

  /** What the queue's policy lets this account do. */
  public static Set<Permission> permissions(QueueSettings settings, long account) {
    String text = settings.documents().get(ATTRIBUTE);
    if (text == null) return Set.of();
    return GRANTS.getUnchecked(text).stream()
        .filter(grant -> grant.accounts().contains(account))
        .flatMap(grant -> grant.permissions().stream())
        .collect(Collectors.toSet());
  }

  /** The attribute that adds a statement to the current policy. */
  public static Map<String, String> adding(
      QueueSettings settings,
      QueueName queue,
      String region,
      String label,
      List<String> accountIds,
      List<String> actions) {
    String queueArn = queue.arn(region);
    String current = settings.documents().get(ATTRIBUTE);
    var policy =
        current == null
            ? Documents.object()
                .put("Version", "2008-10-17")
                .put("Id", queueArn + "/SQSDefaultPolicy")
            : Documents.parse(ATTRIBUTE, current);
    checkLabels(policy);
    var statements = statements(policy);
    var added =
        policy
            .putArray("Statement")
            .addAll(statements)
            .addObject()
            .put("Sid", label)
            .put("Effect", "Allow");
    put(
        added.putObject("Principal"),
        "AWS",
        accountIds.stream()
            .map(id -> "arn:" + Partitions.of(region) + ":iam::" + id + ":root")
            .toList());
    put(added, "Action", actions.stream().map(action -> ACTION_PREFIX + action).toList());
    added.put("Resource", queueArn);
    if (statements.stream().anyMatch(statement -> hasLabel(statement, label))) {
      var taken = Params.invalid("Label", "It already exists.");
      throw statements.contains(added) ? new AlreadySoException(taken) : taken;
    }
    return Map.of(ATTRIBUTE, policy.toString());
  }

  /** The attribute that removes a statement, and with the last one the policy. */
  public static Map<String, String> removing(QueueSettings settings, String label) {
    var policy = Documents.parse(ATTRIBUTE, settings.documents().getOrDefault(ATTRIBUTE, "{}"));
    var kept = new ArrayList<>(statements(policy));
    if (!kept.removeIf(statement -> hasLabel(statement, label)))
      throw new AlreadySoException(Params.invalid("Label", "No statement has it."));
    policy.putArray("Statement").addAll(kept);
    return Map.of(ATTRIBUTE, kept.isEmpty() ? "" : policy.toString());
  }

  static void check(String text, QueueName queue, ClusterVersion version) {
    var policy = Documents.parse(ATTRIBUTE, text);
    Documents.allowOnly(ATTRIBUTE, policy, "Version", "Id", "Statement");
    checkLabels(policy);
    var statements = statements(policy);
    if (statements.size() > MAX_STATEMENTS)
      throw SqsError.OVER_LIMIT.because(
          "A policy may have at most " + MAX_STATEMENTS + " statements.");
    for (var statement : statements) {
      var _ = grant(statement);
      // The last release would fail every partner's call on such a queue.
      if (!version.isCurrent() && hasPartialWildcard(statement))
        throw invalid("An action has a wildcard in its name. " + ClusterVersion.REMEDY);
      if (statement.has("Resource") && !namesOnly(statement.path("Resource"), queue))
        throw invalid("A Resource must be this queue's ARN, or *.");
    }
  }

  /** Nothing else reads them, so they could hold what cannot be written out again. */
  private static void checkLabels(JsonNode policy) {
    for (String label : List.of("Version", "Id", "Sid")) {
      if (policy.findValues(label).stream().anyMatch(JsonNode::isContainer))
        throw invalid(label + " must be a string.");
    }
  }

  private static boolean hasPartialWildcard(JsonNode statement) {
    return Documents.items(statement.path("Action")).stream()
        .map(Policy::withoutPrefix)
        .anyMatch(name -> !name.equals("*") && (name.contains("*") || name.contains("?")));
  }

  private static boolean namesOnly(JsonNode resource, QueueName queue) {
    var arns = Documents.items(resource).stream().map(Documents::text).toList();
    return !arns.isEmpty()
        && arns.stream().allMatch(arn -> arn.equals("*") || queue.equals(QueueName.fromArn(arn)));
  }

  private static Grant grant(JsonNode statement) {
    Documents.allowOnly(ATTRIBUTE, statement, "Sid", "Effect", "Principal", "Action", "Resource");
    if (!Documents.text(statement.path("Effect")).equals("Allow"))
      throw invalid("Tideq enforces only statements whose Effect is Allow.");
    Documents.allowOnly(ATTRIBUTE, statement.path("Principal"), "AWS");
    var accounts =
        Documents.items(statement.path("Principal").path("AWS")).stream()
            .map(Policy::account)
            .collect(Collectors.toSet());
    var permissions =
        Documents.items(statement.path("Action")).stream()
            .flatMap(action -> permissionsOf(action).stream())
            .collect(Collectors.toSet());
    if (accounts.isEmpty() || permissions.isEmpty())
      throw invalid("Each statement must name accounts in Principal.AWS, and an Action.");
    return new Grant(accounts, permissions);
  }

  private static long account(JsonNode principal) {
    var match = PRINCIPAL.matcher(Documents.text(principal));
    if (!match.matches())
      throw invalid(
          "Tideq enforces only principals that are whole accounts, such as arn:aws:iam::123456789012:root.");
    return Long.parseLong(match.group(match.group(1) != null ? 1 : 2));
  }

  private static List<Permission> permissionsOf(JsonNode action) {
    var permissions = Permission.named(withoutPrefix(action));
    if (permissions.isEmpty()) {
      throw invalid(
          "The action '" + Documents.text(action) + "' cannot be granted to another account.");
    }
    return permissions;
  }

  private static String withoutPrefix(JsonNode action) {
    String name = Documents.text(action);
    boolean prefixed = name.regionMatches(true, 0, ACTION_PREFIX, 0, ACTION_PREFIX.length());
    return prefixed ? name.substring(ACTION_PREFIX.length()) : name;
  }

  private static List<JsonNode> statements(JsonNode policy) {
    return Documents.items(policy.path("Statement"));
  }

  private static boolean hasLabel(JsonNode statement, String label) {
    return Documents.text(statement.path("Sid")).equals(label);
  }

  /** As SQS writes it: a single value stands without its array. */
  private static void put(ObjectNode object, String name, List<String> values) {
    if (values.size() == 1) {
      object.put(name, values.getFirst());
    } else {
      values.forEach(object.putArray(name)::add);
    }
  }

  private static SqsException invalid(String reason) {
    return Documents.invalid(ATTRIBUTE, reason);
  }
}
