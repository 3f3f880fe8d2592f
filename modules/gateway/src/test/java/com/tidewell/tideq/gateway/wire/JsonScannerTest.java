package com.tidewell.tideq.gateway.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

class JsonScannerTest {
  private static final String SAMPLE =
      """
      {"a": [1, -0.5e+3, true, false, null, [], {}], "b\\u00e9\\n": {"c": [[{"d": "é\\""}]]}, "": 0}\
      """;
  private static final List<String> PIECES =
      List.of(
          "", "{", "}", "[", "]", ",", ":", "\"", "\\", "0", "-", ".", "e", "u", " ", "\t", "null");

  @Test
  void itTakesTheTextsThatJacksonTakes() {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 100_000; round++) {
      var text = new StringBuilder(SAMPLE);
      for (int edits = random.nextInt(4); edits > 0; edits--) {
        int at = random.nextInt(text.length() + 1);
        text.replace(at, at + random.nextInt(3), PIECES.get(random.nextInt(PIECES.size())));
      }

      assertThat(JsonScanner.isJson(Slice.utf8(text.toString())))
          .as("%s", text)
          .isEqualTo(isJsonToJackson(text.toString()));
    }
  }

  @Test
  void itHasNoLimitOnDepthOrLength() {
    String deep = "[{\"a\":".repeat(100_000) + "9".repeat(100_000) + "}]".repeat(100_000);

    assertThat(JsonScanner.isJson(Slice.utf8(deep))).isTrue();
    assertThat(JsonScanner.isJson(Slice.utf8("[" + deep + "}"))).isFalse();
  }

  private static boolean isJsonToJackson(String text) {
    try {
      return !JsonMapper.shared().readTree(text).isMissingNode();
    } catch (JacksonException _) {
      return false;
    }
  }
}
