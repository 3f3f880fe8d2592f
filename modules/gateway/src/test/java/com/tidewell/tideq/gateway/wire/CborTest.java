package com.tidewell.tideq.gateway.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.management.ThreadMXBean;
import java.io.ByteArrayOutputStream;
import java.lang.management.ManagementFactory;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

  /** One text, and 30,000 references to it: 3 GB as JSON. */
  @Test
  void referencesAreRefusedBeforeTheyHaveGrown() {
    var hex = HexFormat.of();
    var body = new ByteArrayOutputStream();
    body.writeBytes(hex.parseHex("d90100a161619f7a000186a0"));
    body.writeBytes("x".repeat(100_000).getBytes(UTF_8));
    body.writeBytes(hex.parseHex("d81900".repeat(30_000) + "ff"));

    assertIsRefusedCheaply(body.toByteArray(), "too many values");
  }

  @ParameterizedTest
  @CsvSource({"1000000, too many values", "6000000, at most 1 MiB"})
  void soAreControlCharactersWhichGrowSixfold(int length, String cause) {
    assertIsRefusedCheaply(Cbor.MAPPER.writeValueAsBytes(Map.of("a", "\1".repeat(length))), cause);
  }

  private void assertIsRefusedCheaply(byte[] body, String cause) {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    var refusal = catchThrowable(() -> read(body));
    long allocated = threads.getCurrentThreadAllocatedBytes() - before;

    assertThat(refusal).isInstanceOf(SqsException.class).hasMessageContaining(cause);
    assertThat(allocated).isLessThan(16 << 20);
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
