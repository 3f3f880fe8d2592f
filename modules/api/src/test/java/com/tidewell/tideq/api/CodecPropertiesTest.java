package com.tidewell.tideq.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.Size;

class CodecPropertiesTest {
  @Property(tries = 200)
  void aSendKeepsItsKeysGroupsAndBodies(
      @ForAll @Size(max = 10) List<byte[]> bodies,
      @ForAll long key,
      @ForAll long group,
      @ForAll @IntRange(max = 900) int delay,
      @ForAll @LongRange(max = 1L << 60) long subject) {
    var messages =
        bodies.stream()
            .map(body ->
                new Call.Outgoing(
                    new DedupKey(key, ~key, 1_800_000_000), delay, group, Bytes.wrap(body)));
    var request = new Request(subject, 3, new ShardTime(1, 2), new Call.Send(messages.toList()));

    assertThat(Request.decode(new Decoder(request.toBytes()))).isEqualTo(request);
  }

  @Property
  void noiseIsReadFaithfullyOrRefusedAsMalformed(@ForAll byte[] noise) {
    CodecFuzzTest.assertFaithful(noise, Request::decode);
    CodecFuzzTest.assertFaithful(noise, Reply::decode);
  }
}
