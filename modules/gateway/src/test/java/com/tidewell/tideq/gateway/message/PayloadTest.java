package com.tidewell.tideq.gateway.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.api.Allowance;
import com.tidewell.tideq.api.Payloads;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.MalformedException;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PayloadTest {
  private static final Bytes EVENTS = Bytes.utf8("{\"event\":\"picked up\"},".repeat(200));

  @Test
  void aRepetitiveBodyIsStoredSmallerAndComesBackWhole() {
    var payload = carrying(EVENTS.slice(7, 4000));

    assertThat(payload.encode().length()).isLessThan(400);
    assertThat(Payload.decode(payload.encode())).isEqualTo(payload);
  }

  @Test
  void aBodyThatDoesNotCompressIsStoredAsItIs() {
    var noise = new byte[4096];
    new SplittableRandom(1).nextBytes(noise);

    var stored = carrying(Bytes.wrap(noise)).encode();

    assertThat(stored.slice(stored.length() - noise.length, noise.length))
        .isEqualTo(Bytes.wrap(noise));
  }

  @Test
  void aCompressedBodyThatIsCutShortIsRefused() {
    var stored = carrying(EVENTS).encode();

    assertThatThrownBy(() -> Payload.decode(stored.slice(0, stored.length() - 3)))
        .isInstanceOf(MalformedException.class);
  }

  @Test
  void aShardCanTellHowLargeACompressedPayloadBecomes() {
    var attributes = List.of(new Attribute("route", "String", Bytes.utf8("north".repeat(100))));
    var stored =
        new Payload(
                Bytes.wrap(new byte[16]), 1L << 40, 42, "group", "id", "trace", attributes, EVENTS)
            .encode();

    assertThat(Payloads.allowanceFor(stored) - Allowance.bytesFor(EVENTS.length()))
        .isBetween(500, 600);
  }

  private static Payload carrying(Bytes body) {
    return new Payload(Bytes.wrap(new byte[16]), 1, 42, "", "", "", List.of(), body);
  }
}
