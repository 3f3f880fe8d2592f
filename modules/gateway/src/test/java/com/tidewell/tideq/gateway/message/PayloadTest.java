package com.tidewell.tideq.gateway.message;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.api.Allowance;
import com.tidewell.tideq.api.Payloads;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.MalformedException;
import com.tidewell.tideq.gateway.wire.Slice;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PayloadTest {
  private static final Compression COMPRESSION = new Compression();
  private static final Slice EVENTS = Slice.utf8("{\"event\":\"picked up\"},".repeat(200));

  @Test
  void aRepetitiveBodyIsStoredSmallerAndComesBackWhole() {
    var payload = carrying(new Slice().set(EVENTS.array(), 7, 4000));

    assertThat(payload.toBytes().length()).isLessThan(400);
    assertComesBack(payload);
  }

  @Test
  void aBodyThatDoesNotCompressIsStoredAsItIs() {
    var noise = new byte[4096];
    new SplittableRandom(1).nextBytes(noise);

    var stored = carrying(Slice.of(noise)).toBytes();

    assertThat(stored.slice(stored.length() - noise.length, noise.length))
        .isEqualTo(Bytes.wrap(noise));
  }

  @Test
  void aCompressedBodyThatIsCutShortIsRefused() {
    var stored = carrying(EVENTS).toBytes();

    assertThatThrownBy(() -> decode(stored.slice(0, stored.length() - 3)))
        .isInstanceOf(MalformedException.class);
  }

  @Test
  void aShardCanTellHowLargeACompressedPayloadBecomes() {
    var payload = carrying(EVENTS);
    payload.sentWallMillis = 1L << 40;
    payload.groupId.set(new Encoder(0).raw(Bytes.utf8("group")));
    payload.attributes.set(
        new Encoder(0).number(1).text("route").text("String").text("north".repeat(100)));
    var stored = payload.toBytes();

    assertThat(Payloads.allowanceFor(stored) - Allowance.bytesFor(EVENTS.length()))
        .isBetween(500, 600);
  }

  @Test
  void aLeanPayloadLeavesOutEmptyLabelsAndAShortBodysDigest() {
    var payload = carrying(Slice.utf8("picked up"));

    var read = decode(payload.toBytes());

    assertThat(payload.toBytes().length()).isEqualTo(3 + "picked up".length());
    assertThat(read.bodyMd5.isEmpty()).isTrue();
    assertThat(fields(read).subList(1, 8)).isEqualTo(fields(payload).subList(1, 8));
  }

  @Test
  void aLeanPayloadOfALongBodyComesBackWholeWithLabelsOrWithout() {
    var payload = carrying(EVENTS);
    for (String group : List.of("", "north")) {
      payload.groupId.set(new Encoder(0).raw(Bytes.utf8(group)));

      assertComesBack(payload);
      assertThat(Payloads.allowanceFor(payload.toBytes()) - Allowance.bytesFor(EVENTS.length()))
          .isBetween(20, 40);
    }
  }

  static Payload carrying(Slice body) {
    var payload = new Payload(COMPRESSION);
    payload.bodyMd5.set("sixteen bytes...".getBytes(UTF_8));
    payload.sentWallMillis = 1;
    payload.sender = 42;
    payload.body.set(body.array(), body.start(), body.length());
    return payload;
  }

  static void assertComesBack(Payload payload) {
    assertThat(fields(decode(payload.toBytes()))).isEqualTo(fields(payload));
  }

  private static Payload decode(Bytes stored) {
    var payload = new Payload(COMPRESSION);
    payload.read(new Decoder(stored), new Encoder(0));
    return payload;
  }

  private static List<Object> fields(Payload payload) {
    return List.of(
        payload.bodyMd5.isEmpty() ? Bytes.EMPTY : payload.bodyMd5.toBytes(),
        payload.sentWallMillis,
        payload.sender,
        payload.groupId.toBytes(),
        payload.dedupId.toBytes(),
        payload.traceHeader.toBytes(),
        payload.attributes.toBytes(),
        payload.body.toBytes());
  }
}
