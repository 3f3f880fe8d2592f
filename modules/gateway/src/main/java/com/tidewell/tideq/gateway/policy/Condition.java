package com.tidewell.tideq.gateway.policy;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/**
 * One operator on one key. It holds if any of its values matches, or if none does and it is
 * negated.
 *
 * @param needsSource whether only a service's requests have the key
 * @param holdsIfAbsent its outcome for a request without the key
 */
record Condition(
    String operator,
    String key,
    List<Value> values,
    boolean negated,
    boolean needsSource,
    boolean holdsIfAbsent) {
  private static final Pattern OPERATOR =
      Pattern.compile(
          "((?<all>ForAllValues:)|(?<any>ForAnyValue:))?"
              + "(?<base>Bool|(Arn|String)(?<not>Not)?(Equals|Like))(?<ifExists>IfExists)?");
  private static final Pattern ACCOUNT = Pattern.compile("[\\d*?]{1,12}");
  private static final String SECURE_TRANSPORT = "aws:securetransport";

  /** The account is the one that it names, or empty. */
  record Value(Predicate<AccessRequest> matches, String account) {}

  /** Those of a statement's {@code Condition}, all of which must hold. */
  static List<Condition> parseAll(JsonNode block) {
    if (block.isMissingNode()) return List.of();
    var conditions = new ArrayList<Condition>();
    for (var operator : filled(block).properties()) {
      for (var key : filled(operator.getValue()).properties())
        conditions.add(parse(operator.getKey(), key.getKey(), Members.texts(key.getValue())));
    }
    return List.copyOf(conditions);
  }

  boolean holds(AccessRequest request) {
    if (needsSource && request.source() == null) return holdsIfAbsent;
    return negated != values.stream().anyMatch(value -> value.matches().test(request));
  }

  /** Whether no client's own call can meet it. */
  boolean excludesClients() {
    return needsSource && !holdsIfAbsent;
  }

  /** The accounts, or patterns of them, whose topics alone can meet it. Empty if any may. */
  List<String> sourceAccounts() {
    return needsSource && !negated ? values.stream().map(Value::account).toList() : List.of();
  }

  /** The account, or pattern of them, in one of its values as the policy writes it. */
  String accountIn(String text) {
    return parse(operator, key, List.of(text)).values.getFirst().account();
  }

  boolean names(String account) {
    return values.stream().anyMatch(value -> value.account().equals(account));
  }

  private static Condition parse(String operator, String key, List<String> texts) {
    var parts = OPERATOR.matcher(operator);
    if (!parts.matches()) throw Members.notEnforced(operator);
    if (texts.isEmpty()) throw incomplete();
    boolean negated = parts.group("not") != null;
    return new Condition(
        operator,
        key,
        texts.stream().map(text -> value(parts.group("base"), key, text)).toList(),
        negated,
        !Ascii.equalsIgnoreCase(key, SECURE_TRANSPORT),
        parts.group("ifExists") != null
            || parts.group("all") != null
            || (negated && parts.group("any") == null));
  }

  private static Value value(String operator, String key, String text) {
    boolean hasWildcards = operator.startsWith("Arn") || operator.endsWith("Like");
    return switch (Ascii.toLowerCase(key)) {
      case String name when name.equals(SECURE_TRANSPORT) && operator.equals("Bool") ->
          transport(Ascii.toLowerCase(text));
      case String name when name.equals("aws:sourcearn") && !operator.equals("Bool") -> {
        var arn = Arn.parse(text);
        yield source(hasWildcards ? arn::matches : arn::equals, arn.account());
      }
      case String name
          when (name.equals("aws:sourceaccount") || name.equals("aws:sourceowner"))
              && operator.startsWith("String") -> {
        if (!ACCOUNT.matcher(text).matches())
          throw new InvalidPolicyException(key + " must be an account's ID.");
        yield source(
            arn -> hasWildcards ? Glob.matches(text, arn.account()) : text.equals(arn.account()),
            text);
      }
      default -> throw Members.notEnforced(operator + " on " + key);
    };
  }

  private static Value transport(String text) {
    if (!text.equals("true") && !text.equals("false"))
      throw new InvalidPolicyException("aws:SecureTransport must be true or false.");
    boolean wanted = text.equals("true");
    return new Value(request -> request.isSecure() == wanted, "");
  }

  private static Value source(Predicate<Arn> test, String account) {
    return new Value(request -> request.source() != null && test.test(request.source()), account);
  }

  private static JsonNode filled(JsonNode object) {
    if (!object.isObject() || object.isEmpty()) throw incomplete();
    return object;
  }

  private static InvalidPolicyException incomplete() {
    return new InvalidPolicyException("A Condition needs an operator, a key and a value.");
  }
}
