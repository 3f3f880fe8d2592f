package com.tidewell.tideq.gateway.policy;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * One statement of a policy. Its resources are checked once, when it is set: each must match what
 * the policy is on.
 *
 * @param principals as in {@link AccessRequest}, or a star
 */
record Statement(
    boolean allows,
    Set<String> principals,
    List<Action> actions,
    List<String> resources,
    List<Condition> conditions) {
  private static final String ANYONE = "*";
  private static final Pattern ACCOUNT =
      Pattern.compile("(\\d{12})|arn:aws[a-z-]*:iam::(\\d{12}):root");

  /** The service may be empty, and the name may have wildcards. */
  record Action(String service, String name) {
    static Action parse(String text) {
      int colon = text.indexOf(':');
      return colon <= 0
          ? new Action("", text)
          : new Action(text.substring(0, colon), text.substring(colon + 1));
    }

    boolean matches(String action) {
      return Glob.matchesIgnoringCase(name, action);
    }

    boolean matchesAny(String ofService, List<String> actions) {
      return (service.isEmpty() || Ascii.equalsIgnoreCase(service, ofService))
          && actions.stream().anyMatch(this::matches);
    }

    @Override
    public String toString() {
      return service.isEmpty() ? name : service + ":" + name;
    }
  }

  static Statement parse(JsonNode json) {
    Members.allowOnly(json, "Sid", "Effect", "Principal", "Action", "Resource", "Condition");
    String effect = json.path("Effect").stringValueOpt().orElse("");
    if (!effect.equals("Allow") && !effect.equals("Deny"))
      throw new InvalidPolicyException("A statement's Effect must be Allow or Deny.");
    var statement =
        new Statement(
            effect.equals("Allow"),
            principals(json.path("Principal")),
            Members.texts(json.path("Action")).stream().map(Action::parse).toList(),
            json.has("Resource") ? Members.texts(json.path("Resource")) : List.of("*"),
            Condition.parseAll(json.path("Condition")));
    if (statement.principals.isEmpty() || statement.actions.isEmpty())
      throw new InvalidPolicyException("Each statement must have a Principal and an Action.");
    return statement;
  }

  boolean appliesTo(AccessRequest request) {
    return (principals.contains(request.principal()) || principals.contains(ANYONE))
        && actions.stream().anyMatch(action -> action.matches(request.action()))
        && conditions.stream().allMatch(condition -> condition.holds(request));
  }

  /** Throws if some part of it would have no effect there, or another than it has in AWS. */
  void check(Resource resource) {
    var arn = Arn.parse(resource.arn());
    if (resources.isEmpty()) throw new InvalidPolicyException("A Resource must not be empty.");
    if (!resources.stream().allMatch(pattern -> Arn.parse(pattern).matches(arn)))
      throw new InvalidPolicyException("A Resource must match the ARN of " + arn.name() + ".");
    if (allows
        && principals.contains(ANYONE)
        && conditions.stream().noneMatch(Condition::excludesClients)) {
      throw new InvalidPolicyException(
          "Tideq grants nothing to the public. Name accounts in Principal, or add a condition on aws:SourceArn.");
    }
    boolean shares = allows && !principals.equals(Set.of(arn.account()));
    for (var action : actions) {
      if (!action.matchesAny(
          resource.service(), shares ? resource.shareable() : resource.actions()))
        throw new InvalidPolicyException(
            "The action '"
                + action
                + (shares ? "' cannot be granted to another account." : "' does not apply here."));
    }
  }

  /** The accounts that it may let in, by their keys or their topics. Some may be patterns. */
  Set<String> grantees() {
    if (!allows) return Set.of();
    var accounts = new TreeSet<>(principals);
    accounts.removeIf(Statement::coversTopics);
    accounts.addAll(sourceAccounts());
    return ImmutableSet.copyOf(accounts);
  }

  /** The accounts, or patterns of them, to whose topics it may apply. */
  List<String> sourceAccounts() {
    if (principals.stream().noneMatch(Statement::coversTopics)) return List.of();
    var bound = boundOnSources();
    return bound == null ? List.of(ANYONE) : bound.sourceAccounts();
  }

  /** A condition that says whose topics are meant, and if possible one with no pattern. */
  @Nullable Condition boundOnSources() {
    return conditions.stream()
        .filter(each -> !each.sourceAccounts().isEmpty())
        .min(
            Comparator.comparing(
                each -> !each.sourceAccounts().stream().allMatch(ACCOUNT.asMatchPredicate())))
        .orElse(null);
  }

  static boolean coversTopics(String principal) {
    return principal.equals(ANYONE) || principal.equals(AccessRequest.TOPICS);
  }

  private static Set<String> principals(JsonNode json) {
    if (json.isString() && json.asString().equals(ANYONE)) return ImmutableSet.of(ANYONE);
    Members.allowOnly(json, "AWS", "Service");
    var principals = ImmutableSet.<String>builder();
    for (String name : Members.texts(json.path("AWS")))
      principals.add(name.equals(ANYONE) ? name : account(name));
    for (String name : Members.texts(json.path("Service"))) {
      if (!name.equals(AccessRequest.TOPICS)) throw Members.notEnforced(name);
      principals.add(name);
    }
    return principals.build();
  }

  static String account(String principal) {
    var match = ACCOUNT.matcher(principal);
    if (!match.matches())
      throw new InvalidPolicyException(
          "Tideq has no users or roles. Name a whole account, such as arn:aws:iam::123456789012:root.");
    return match.group(match.group(1) != null ? 1 : 2);
  }
}
