package com.tidewell.tideq.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.ClusterClock;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.MalformedException;
import com.tidewell.tideq.transport.WirePropertiesTest.Contents;
import com.tidewell.tideq.transport.WirePropertiesTest.Parcel;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** Each run tries the seeds. To search, set {@code JAZZER_FUZZ=1} and run one method. */
class WireFuzzTest {
  static Stream<byte[]> seeds() {
    var parcels = List.of(new Parcel(300, Bytes.utf8("invoice 881")));
    var contents =
        List.of(
            new Contents(parcels, 7, 2, new ClusterClock.Reading(1, 2, 0, 3, 4, 5)).toBytes(),
            new Hello(Hello.Protocols.OF_BUILD, 1, 2, 3, Bytes.utf8("greeting"), LinkKind.BULK)
                .toBytes(),
            Bytes.EMPTY);
    return Stream.concat(
        contents.stream().map(Bytes::toArray), Stream.of(WirePropertiesTest.wire(contents)));
  }

  @MethodSource("seeds")
  @FuzzTest(maxDuration = "30s")
  void anyBytesAreReadFaithfullyOrRefusedAsMalformed(byte[] input) {
    unlessMalformed(() -> {
      var again = WirePropertiesTest.wire(WirePropertiesTest.read(input, 7));
      assertThat(Arrays.copyOf(input, again.length)).isEqualTo(again);
    });
    unlessMalformed(() -> {
      var hello = Hello.decode(new Decoder(Bytes.wrap(input)));
      assertThat(Hello.decode(new Decoder(hello.toBytes()))).isEqualTo(hello);
    });
    unlessMalformed(() -> {
      var contents = Contents.read(new Batch(), Bytes.wrap(input));
      assertThat(Contents.read(new Batch(), contents.toBytes())).isEqualTo(contents);
    });
  }

  private static void unlessMalformed(Runnable check) {
    try {
      check.run();
    } catch (MalformedException _) {
      // The one way in which a decoder may fail: it closes the link, and not the node.
    }
  }
}
