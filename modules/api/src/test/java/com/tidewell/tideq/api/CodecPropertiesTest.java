package com.tidewell.tideq.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class CodecPropertiesTest {
  @Property(tries = 200)
  void aSendKeepsItsKeysGroupsAndBodies(
      @ForAll @Size(max = 10) List<byte[]> bodies,
      @ForAll long key,
      @ForAll long group,
      @ForAll @IntRange(max = 900) int delay) {
    var messages =
        bodies.stream()
            .map(body ->
                new Call.Outgoing(
                    new DedupKey(key, ~key, 1_800_000_000), delay, group, Bytes.wrap(body)));
    var send = new Call.Send(messages.toList());

    assertThat(Call.decode(new Decoder(send.toBytes()))).isEqualTo(send);
  }

  @Property
  void noiseIsReadFaithfullyOrRefusedAsMalformed(@ForAll byte[] noise) {
    CodecFuzzTest.assertFaithful(noise, Call::decode);
    CodecFuzzTest.assertFaithful(noise, Reply::decode);
  }
}
