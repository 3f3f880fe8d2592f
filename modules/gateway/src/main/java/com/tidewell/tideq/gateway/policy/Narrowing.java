package com.tidewell.tideq.gateway.policy;

import java.util.Collections;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Takes {@linkplain AccessPolicy#grantees grantees} out of a stored policy, and leaves all others
 * what they had. It only removes alternatives from grants, so it can widen nothing.
 */
public final class Narrowing {
  private Narrowing() {}

  /** Null if no statement is left. */
  public static @Nullable String without(Set<String> barred, String text) {
    if (Collections.disjoint(AccessPolicy.of(text).grantees(), barred)) return text;
    var policy = (ObjectNode) JsonMapper.shared().readTree(text);
    var all = Members.items(policy.path("Statement"));
    var kept = policy.putArray("Statement");
    all.stream().filter(statement -> narrow(statement, barred)).forEach(kept::add);
    return kept.isEmpty() ? null : policy.toString();
  }

  /** False if it would let nobody in. */
  private static boolean narrow(JsonNode json, Set<String> barred) {
    var statement = Statement.parse(json);
    if (Collections.disjoint(statement.grantees(), barred)) return true;
    if (barred.containsAll(statement.grantees())) return false;
    boolean keepsTopics = !barred.containsAll(statement.sourceAccounts());
    var bound = statement.boundOnSources();
    if (keepsTopics && bound != null) {
      retain(
          json.path("Condition").path(bound.operator()),
          bound.key(),
          value -> !barred.contains(bound.accountIn(value)));
    }
    Predicate<String> stays =
        name ->
            Statement.coversTopics(name) ? keepsTopics : !barred.contains(Statement.account(name));
    retain(json.path("Principal"), "AWS", stays);
    retain(json.path("Principal"), "Service", stays);
    return true;
  }

  private static void retain(JsonNode parent, String member, Predicate<String> stays) {
    var all = Members.texts(parent.path(member));
    var kept = all.stream().filter(stays).toList();
    if (kept.equals(all)) return;
    var object = (ObjectNode) parent;
    if (kept.isEmpty()) object.remove(member);
    else if (kept.size() == 1) object.put(member, kept.getFirst());
    else kept.forEach(object.putArray(member)::add);
  }
}
