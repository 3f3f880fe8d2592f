package com.tidewell.tideq.gateway.filter;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.gateway.wire.Slice;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Random filters judge random bodies as a plain walk of their trees does, however keys are spelt.
 */
class FilterFuzzTest {
  private static final JsonNodeFactory JSON = JsonNodeFactory.instance;
  private static final List<String> KEYS = List.of("a", "b");

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void theyAgreeWithAWalkOfTheTrees() {
    int passed = 0;
    for (int round = 0; round < 50_000; round++) {
      var policy = policy(2);
      var body = body(2);
      boolean expected = walk(policy, body);
      if (expected) passed++;
      var spelt = withDots(policy);
      String text = withDots(body).toString();

      var paths = FieldPaths.inBodies();
      var filter = Filter.of(spelt, paths);

      assertThat(filter.passes(Fields.in(Slice.utf8(text), paths), new Effort()))
          .as("%s on %s", spelt, text)
          .isEqualTo(expected);
    }
    assertThat(passed).isBetween(1_000, 49_000);
  }

  private static boolean walk(JsonNode wanted, JsonNode value) {
    if (value.isArray()) return value.valueStream().anyMatch(item -> walk(wanted, item));
    if (wanted.isArray()) return wanted.valueStream().anyMatch(value::equals);
    return wanted
        .propertyStream()
        .allMatch(key ->
            key.getKey().equals("$or")
                ? key.getValue().valueStream().anyMatch(choice -> walk(choice, value))
                : walk(key.getValue(), value.path(key.getKey())));
  }

  private ObjectNode policy(int depth) {
    var policy = JSON.objectNode();
    do {
      String key = KEYS.get(random.nextInt(KEYS.size()));
      switch (depth == 0 ? 0 : random.nextInt(5)) {
        case 0, 1 -> policy.putArray(key).add(random.nextInt(2));
        case 2 -> policy.putArray("$or").add(policy(depth - 1)).add(policy(depth - 1));
        default -> policy.set(key, policy(depth - 1));
      }
    } while (random.nextBoolean());
    return policy;
  }

  private ObjectNode body(int depth) {
    var body = JSON.objectNode();
    for (String key : KEYS) {
      if (random.nextInt(8) > 0) body.set(key, value(depth));
    }
    return body;
  }

  private JsonNode value(int depth) {
    if (random.nextInt(3) > 0)
      return depth > 0 && random.nextInt(3) > 0
          ? body(depth - 1)
          : JSON.numberNode(random.nextInt(2));
    var items = JSON.arrayNode();
    for (int i = random.nextInt(4); i > 0; i--) items.add(value(depth));
    return items;
  }

  /** Moves some members of inner objects out, under keys with dots. */
  private JsonNode withDots(JsonNode value) {
    if (value.isArray())
      return JSON.arrayNode().addAll(value.valueStream().map(this::withDots).toList());
    if (!value.isObject()) return value;
    var spelt = JSON.objectNode();
    for (var member : value.properties()) {
      var inner = withDots(member.getValue());
      for (String name : List.copyOf(inner.propertyNames())) {
        if (!name.equals("$or") && random.nextInt(3) == 0)
          spelt.set(member.getKey() + "." + name, inner.asObject().remove(name));
      }
      if (!inner.isObject() || !inner.isEmpty()) spelt.set(member.getKey(), inner);
    }
    return spelt;
  }
}
