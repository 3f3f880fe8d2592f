package com.tidewell.tideq.gateway.filter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import com.tidewell.tideq.gateway.wire.Slice;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class FilterTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'a': ['x', 'y']}                              | {'a': 'y'}                  | {'a': 'Y'}
          {'a': ['x'], 'b': [true]}                      | {'a': 'x', 'b': true}       | {'a': 'x', 'b': 'true'}
          {'a': ['x']}                                   | {'a': ['w', ['x']]}         | {'a': []}
          {'a': [100]}                                   | {'a': 1e2}                  | {'a': '100'}
          {'a': [9007199254740993]}                      | {'a': 9007199254740993}     | {'a': 9007199254740992}
          {'a': [{'numeric': ['>', 9007199254740992]}]}  | {'a': 9007199254740993}     | {'a': 9007199254740992}
          {'a': [18446744073709551615]}                  | {'a': 18446744073709551615} | {'a': 18446744073709551614}
          {'a': [0]}                                     | {'a': -0.0}                 | {'a': 0.1}
          {'a': [null]}                                  | {'a': null}                 | {}
          {'a': [{'prefix': 'in'}]}                      | {'a': 'invoice'}            | {'a': 'pin'}
          {'a': [{'suffix': '.png'}]}                    | {'a': 'b.png'}              | {'a': 5}
          {'a': [{'equals-ignore-case': 'eu'}]}          | {'a': 'EU'}                 | {'a': 'EUR'}
          {'a': [{'wildcard': 'ab*c*ba'}]}               | {'a': 'abxcba'}             | {'a': 'abca'}
          {'a': [{'wildcard': 'ab*ba'}]}                 | {'a': 'abba'}               | {'a': 'aba'}
          {'a': [{'anything-but': ['x', 3]}]}            | {'a': ['x', 'y']}           | {'a': ['x', 3]}
          {'a': [{'anything-but': 'x'}]}                 | {'a': 'y'}                  | {}
          {'a': [{'anything-but': {'prefix': 'in'}}]}    | {'a': 'out'}                | {'a': 'inner'}
          {'a': [{'numeric': ['>', 0, '<=', 150]}]}      | {'a': 150}                  | {'a': 0}
          {'a': [{'numeric': ['<', 5]}]}                 | {'a': -1e999}               | {'a': 1e999}
          {'a': [{'cidr': '10.0.0.0/24'}]}               | {'a': '10.0.0.255'}         | {'a': '10.0.1.0'}
          {'a': [{'cidr': 'fd00::/8'}]}                  | {'a': 'fd12::1'}            | {'a': 'depot'}
          {'a': [{'exists': true}]}                      | {'a': false}                | {'b': 1}
          {'a': [{'exists': true}]}                      | {'a': ' '}                  | {'a': ''}
          {'a': [{'exists': true}]}                      | {'a': 0}                    | {'a': null}
          {'a': [{'exists': false}]}                     | {'a': {'b': 1}}             | {'a': null}
          {'a.b': [1]}                                   | {'a': {'b': 1}}             | {'a': {'b': 2}}
          {'a': {'b.c': [1]}}                            | {'a.b': {'c': 1}}           | {'a.b': 1, 'c': 1}
          {'a.b': [{'exists': false}]}                   | {'a': {'c': 1}}             | {'a': {'b': 1}}
          {'a': {'b': [1], 'c': [2]}}                    | {'a.b': 1, 'a': {'c': 2}}   | {'a.b': 1}
          {'a.b': [1], 'a.c': [2]}                       | {'a': [{'b': 1, 'c': 2}]}   | {'a': [{'b': 1}, {'c': 2}]}
          {'a.b': [1]}                                   | {'a': [{}], 'a.b': 1}       | {'a': [{}], 'a.': 1}
          {'a': {'b': [{'exists': false}]}}              | {}                          | {'a': {'b': 1}}
          {'a': {'b': [1], 'c': [2]}}                    | {'a': [{'b': 1, 'c': 2}]}   | {'a': [{'b': 1}, {'c': 2}]}
          {'a': [1], '$or': [{'b': [2]}, {'c': [3]}]}    | {'a': 1, 'c': 3}            | {'b': 2, 'c': 3}
          """)
  void passesOneAndNotTheOther(String policy, String passed, String stopped) {
    assertThat(passes(policy, passed)).isTrue();
    assertThat(passes(policy, stopped)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'a': 'x'}",
        "{'a': []}",
        "{'a': [['x']]}",
        "{'a': {'b': ['x']}}",
        "{'a': [{'near': 'x'}]}",
        "{'a': [{'prefix': 1}]}",
        "{'a': [{'numeric': ['>']}]}",
        "{'a': [{'numeric': ['!', 1]}]}",
        "{'a': [{'cidr': '10.0.0.0/33'}]}",
        "{'a': [{'exists': 1}]}",
        "{'a': [{'anything-but': []}]}",
        "{'a': [{'wildcard': 'a\\\\*'}]}",
        "{'$or': ['x']}"
      })
  void aPolicyOnAttributesThatMakesNoSenseIsRefused(String policy) {
    assertThatThrownBy(() -> Filter.check(json(policy), false)).isInstanceOf(FilterException.class);
  }

  @Test
  void keysMultiplyAsInSns() {
    String many = "'a': [" + "1,".repeat(149) + "2]";
    String half = "{'a': [" + "1,".repeat(74) + "2], 'b': [1]}";

    for (String policy :
        List.of("{" + many + ", 'b': [1]}", "{'$or': [" + half + "," + half + "]}")) {
      Filter.check(json(policy), false);
      assertThat(passes(policy, "{'a': 2, 'b': 1}")).isTrue();
    }
    assertThatThrownBy(() -> Filter.check(json("{" + many + ", 'b': [1, 2]}"), false))
        .hasMessageContaining("150");
    // The product is too large, but such a filter was always taken.
    Filter.check(json("{'a': [X], 'b': [X]}".replace("X", "1,".repeat(74) + "2")), false);
  }

  @Test
  void theWorkOnOneMessageIsLimited() {
    String policy = "{'a': [" + "{'prefix': 'x'},".repeat(149) + "1]}";
    String message = "{'a': [" + "'y',".repeat(100_000) + "'y']}";

    assertThatThrownBy(() -> passes(policy, message)).isInstanceOf(FilterException.class);
  }

  @Test
  void aKeyWithTooManyDotsCannotBeSetButStillMatchesIfItIsStored() {
    String key = "a" + ".a".repeat(3_000);
    String policy = "{'" + key + "': [1]}";

    assertThatThrownBy(() -> Filter.check(json(policy), true)).hasMessageContaining("16 levels");
    assertThat(passes(policy, "{'" + key + "': 1}")).isTrue();
    assertThat(passes(policy, "{'" + key + ".a': 1}")).isFalse();
  }

  @Test
  void wildcardsMatchAsARegularExpressionDoes() {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 200_000; round++) {
      String pattern = text(random, "aaab*", 10);
      String text = text(random, "aab", 14);

      assertThat(new Wildcard(pattern).matches(text, new Effort()))
          .as("%s on %s", pattern, text)
          .isEqualTo(text.matches(pattern.replace("*", ".*")));
    }
  }

  private static String text(SplittableRandom random, String letters, int maxLength) {
    var text = new StringBuilder();
    for (int i = random.nextInt(maxLength); i > 0; i--)
      text.append(letters.charAt(random.nextInt(letters.length())));
    return text.toString();
  }

  private static boolean passes(String policy, String message) {
    var paths = FieldPaths.inBodies();
    var filter = Filter.of(json(policy), paths);
    return filter.passes(Fields.in(Slice.utf8(message.replace('\'', '"')), paths), new Effort());
  }

  @Test
  void aBodyThatTouchesManyPathsIsIndexedInLittleMemory() {
    var paths = FieldPaths.inBodies();
    var body = JsonMapper.shared().createObjectNode();
    for (int i = 0; i < 10_000; i++) {
      String key = i + ".".repeat(15);
      var _ = Filter.of(json("{'" + key + "': [1]}"), paths);
      body.put(key, 0);
    }
    var text = Slice.utf8(body.toString());
    var thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long beforeBytes = thread.getCurrentThreadAllocatedBytes();

    assertThat(Fields.in(text, paths)).isNotNull();

    assertThat(thread.getCurrentThreadAllocatedBytes() - beforeBytes).isLessThan(20 << 20);
  }

  private static JsonNode json(String text) {
    return JsonMapper.shared().readTree(text.replace('\'', '"'));
  }
}
