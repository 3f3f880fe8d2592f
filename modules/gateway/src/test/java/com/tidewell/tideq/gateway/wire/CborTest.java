package com.tidewell.tideq.gateway.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CborTest {
  private final Parser parser = new Parser();

  @Test
  void aTaggedTimeIsItsSeconds() {
    assertThat(read(HexFormat.of().parseHex("a16174c11a6b49d200")).text("t"))
        .isEqualTo("1800000000");
  }

  /** Cut off, no map, two values, a text and bytes of 2 GB, and a huge exponent. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "a161",
        "01",
        "a0a0",
        "a161617a7fffffff",
        "a161615a7fffffff",
        "a16161c4821a7fffffff"
      })
  void whatIsNoWholeMapIsRefused(String hex) {
    assertThatThrownBy(() -> read(HexFormat.of().parseHex(hex))).isInstanceOf(SqsException.class);
  }

  @Test
  void aDamagedRequestIsReadOrRefused() {
    byte[] sound =
        Cbor.MAPPER.writeValueAsBytes(
            Map.of("Queries", List.of(Map.of("Id", "a"), 60, 1.5, true, "é")));
    var random = new SplittableRandom(1);
    int refused = 0;
    for (int i = 0; i < 50_000; i++) {
      byte[] damaged = sound.clone();
      for (int j = random.nextInt(4); j >= 0; j--)
        damaged[random.nextInt(sound.length)] = (byte) random.nextInt();
      try {
        var _ = read(damaged);
      } catch (SqsException _) {
        refused++;
      }
    }

    assertThat(refused).isBetween(1, 49_999);
  }

  private Params read(byte[] body) {
    return parser.readCbor(new Slice().set(body, 0, body.length));
  }
}
