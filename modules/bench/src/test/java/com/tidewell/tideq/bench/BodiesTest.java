package com.tidewell.tideq.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class BodiesTest {
  private static final Bodies.Label LABEL = new Bodies.Label(881, 1234);

  @ParameterizedTest
  @ValueSource(ints = {Bodies.MIN_BYTES, 100, 4096, Bodies.MAX_BYTES})
  void jsonBodyIsJsonOfExactlyTheSizeAsked(int size) {
    String body = plain(new Bodies(1, Bodies.Kind.JSON, size, 0, Bodies.MAX_BYTES), LABEL);

    assertThat(body).hasSize(size);
    assertThat(Json.MAPPER.readTree(body).required("events").isArray()).isTrue();
  }

  @Test
  void spreadKeepsTheMean() {
    var bodies = new Bodies(1, Bodies.Kind.RANDOM, 4096, 1, Bodies.MAX_BYTES);

    var sizes =
        IntStream.range(0, 5000)
            .map(id -> plain(bodies, new Bodies.Label(id, 0)).length())
            .summaryStatistics();

    assertThat(sizes.getAverage()).isBetween(3800.0, 4400.0);
    assertThat(sizes.getMax()).isGreaterThan(40_000);
  }

  @ParameterizedTest
  @EnumSource
  void anyChangedAddedOrMissingCharacterIsNoticed(Bodies.Kind kind) {
    var bodies = new Bodies(1, kind, 600, 0, Bodies.MAX_BYTES);
    var reader = new DeliveryReader(bodies);
    String body = plain(bodies, LABEL);
    var damaged = new ArrayList<>(List.of(body + "x", body.substring(0, body.length() - 1), ""));
    for (int at = 0; at < body.length(); at++) {
      damaged.add(
          body.substring(0, at) + (body.charAt(at) == '1' ? '2' : '1') + body.substring(at + 1));
    }

    assertThat(reader.read(answer(body).getBytes(UTF_8)))
        .containsExactly(new Delivery("r", LABEL, true));
    assertThat(damaged)
        .noneMatch(text -> reader.read(answer(text).getBytes(UTF_8)).getFirst().intact());
  }

  @Test
  void aTinyBodyIsKnownByItsIdAlone() {
    var bodies = new Bodies(1, Bodies.Kind.RANDOM, Bodies.MIN_UNTIMED_BYTES, 0, Bodies.MAX_BYTES);
    String body = plain(bodies, LABEL);

    assertThat(body).hasSize(Bodies.MIN_UNTIMED_BYTES);
    assertThat(new DeliveryReader(bodies).read(answer(body).getBytes(UTF_8)))
        .containsExactly(new Delivery("r", new Bodies.Label(LABEL.id(), 0), true));
  }

  @Test
  void otherEscapesAndSpacingAreNoChange() {
    var bodies = new Bodies(1, Bodies.Kind.JSON, 600, 0, Bodies.MAX_BYTES);
    String answer = answer(plain(bodies, LABEL)).replace("\\\"", "\\u0022").replace("\":", "\" : ");

    assertThat(new DeliveryReader(bodies).read(answer.getBytes(UTF_8)))
        .containsExactly(new Delivery("r", LABEL, true));
  }

  private static String answer(String body) {
    return Json.MAPPER.writeValueAsString(
        Map.of("Messages", List.of(Map.of("Body", body, "ReceiptHandle", "r"))));
  }

  private static String plain(Bodies bodies, Bodies.Label label) {
    var escaped = ByteBuffer.allocate(bodies.maxEscapedBytes());
    bodies.write(escaped, label);
    return Json.MAPPER.readValue(
        '"' + new String(escaped.array(), 0, escaped.position(), UTF_8) + '"', String.class);
  }
}
