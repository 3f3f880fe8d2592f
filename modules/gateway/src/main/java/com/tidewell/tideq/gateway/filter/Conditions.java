package com.tidewell.tideq.gateway.filter;

import com.google.common.net.InetAddresses;
import java.math.BigInteger;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/** Reads the operators of filter policies. */
final class Conditions {
  private static final int LONGEST_ADDRESS = 45;

  /** Parsing an address takes about as long as comparing so many characters. */
  private static final int ADDRESS_EFFORT = 512;

  private Conditions() {}

  /** As version 7 read it, where a null and an empty string exist. */
  static Condition parseFormer(JsonNode item) {
    var condition = parse(item);
    return item.path("exists").asBoolean(false) ? (value, _) -> !value.isMissingNode() : condition;
  }

  static Condition parse(JsonNode item) {
    if (!item.isContainer()) return equalTo(item);
    if (!item.isObject() || item.size() != 1)
      throw new FilterException("A condition is a value, or an object with one operator.");
    String operator = item.propertyNames().iterator().next();
    var operand = item.path(operator);
    return switch (operator) {
      case "prefix" -> onText(operator, operand, String::startsWith);
      case "suffix" -> onText(operator, operand, String::endsWith);
      case "equals-ignore-case" -> onText(operator, operand, String::equalsIgnoreCase);
      case "wildcard" -> wildcard(text(operator, operand));
      case "anything-but" -> anythingBut(operand);
      case "numeric" -> numeric(operand);
      case "cidr" -> cidr(text(operator, operand));
      case "exists" -> exists(operand);
      default -> throw new FilterException("There is no operator " + operator + ".");
    };
  }

  private static Condition equalTo(JsonNode wanted) {
    if (!wanted.isNumber()) return (value, _) -> wanted.equals(value);
    return (value, _) -> value.isNumber() && compare(value, wanted) == 0;
  }

  private static Condition onText(
      String operator, JsonNode operand, BiPredicate<String, String> test) {
    String given = text(operator, operand);
    return (value, effort) -> {
      if (!value.isString()) return false;
      effort.read(Math.min(given.length(), value.asString().length()));
      return test.test(value.asString(), given);
    };
  }

  private static Condition wildcard(String pattern) {
    var wildcard = new Wildcard(pattern);
    return (value, effort) -> value.isString() && wildcard.matches(value.asString(), effort);
  }

  private static Condition anythingBut(JsonNode operand) {
    var items = operand.isArray() ? List.copyOf(operand.values()) : List.of(operand);
    boolean isPattern = operand.has("prefix") || operand.has("suffix") || operand.has("wildcard");
    if (items.isEmpty()
        || !(isPattern || items.stream().allMatch(each -> each.isString() || each.isNumber())))
      throw new FilterException(
          "anything-but takes strings, numbers, or one prefix, suffix or wildcard.");
    var barred = items.stream().map(Conditions::parse).toList();
    return (value, effort) -> {
      for (var each : barred) {
        effort.step();
        if (each.holds(value, effort)) return false;
      }
      return !value.isMissingNode();
    };
  }

  private static Condition numeric(JsonNode operand) {
    if (!operand.isArray() || (operand.size() != 2 && operand.size() != 4))
      throw new FilterException("numeric takes one or two comparisons, each with its number.");
    var first = comparison(operand.path(0), operand.path(1));
    var all = operand.size() == 2 ? first : first.and(comparison(operand.path(2), operand.path(3)));
    return (value, _) -> value.isNumber() && all.test(value);
  }

  private static Predicate<JsonNode> comparison(JsonNode sign, JsonNode bound) {
    if (!bound.isNumber()) throw new FilterException("A comparison needs a number.");
    return switch (text("numeric", sign)) {
      case "=" -> value -> compare(value, bound) == 0;
      case "<" -> value -> compare(value, bound) < 0;
      case "<=" -> value -> compare(value, bound) <= 0;
      case ">" -> value -> compare(value, bound) > 0;
      case ">=" -> value -> compare(value, bound) >= 0;
      default -> throw new FilterException("A comparison is one of =, <, <=, > and >=.");
    };
  }

  private static Condition cidr(String range) {
    String[] parts = range.split("/", -1);
    byte[] network =
        parts.length == 2 && parts[1].matches("[0-9]{1,3}") ? address(parts[0]) : new byte[0];
    int hostBits =
        network.length == 0 ? -1 : network.length * Byte.SIZE - Integer.parseInt(parts[1]);
    if (hostBits < 0) throw new FilterException("cidr takes a range such as 10.0.0.0/24.");
    var prefix = new BigInteger(1, network).shiftRight(hostBits);
    return (value, effort) -> {
      effort.read(ADDRESS_EFFORT);
      byte[] address = address(value.stringValueOpt().orElse(""));
      return address.length == network.length
          && new BigInteger(1, address).shiftRight(hostBits).equals(prefix);
    };
  }

  /** Empty unless the text is an IP address. One with a zone would be looked up on this machine. */
  private static byte[] address(String text) {
    return text.length() <= LONGEST_ADDRESS
            && !text.contains("%")
            && InetAddresses.isInetAddress(text)
        ? InetAddresses.forString(text).getAddress()
        : new byte[0];
  }

  /** As in SNS, a null or an empty string meets neither form. */
  private static Condition exists(JsonNode operand) {
    if (!operand.isBoolean()) throw new FilterException("exists takes true or false.");
    if (!operand.asBoolean()) return (value, _) -> value.isMissingNode();
    return (value, _) ->
        value.isString() ? !value.asString().isEmpty() : !value.isMissingNode() && !value.isNull();
  }

  /** Whole numbers are compared exactly, since neighbouring IDs of 64 bits are the same double. */
  private static int compare(JsonNode one, JsonNode other) {
    double first = numberIn(one);
    double second = numberIn(other);
    if (first != second) return Double.compare(first, second);
    return one.isIntegralNumber() && other.isIntegralNumber()
        ? one.bigIntegerValue().compareTo(other.bigIntegerValue())
        : 0;
  }

  /** One that is out of range is infinite, where the node's own conversion would throw. */
  private static double numberIn(JsonNode number) {
    return number.numberValue().doubleValue();
  }

  private static String text(String operator, JsonNode operand) {
    return operand
        .stringValueOpt()
        .orElseThrow(() -> new FilterException(operator + " needs a string."));
  }
}
