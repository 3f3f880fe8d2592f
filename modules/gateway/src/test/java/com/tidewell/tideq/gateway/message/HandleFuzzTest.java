package com.tidewell.tideq.gateway.message;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encoder;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** See {@code RequestFuzzTest} for how to run a search. */
class HandleFuzzTest {
  private static final Handles HANDLES = new Handles(Bytes.utf8("one cluster"));
  private static final MessageIds IDS = new MessageIds(Bytes.utf8("one cluster"));

  static Stream<byte[]> seeds() {
    String foreign =
        new Handles(Bytes.utf8("another"))
            .seal(Handles.Kind.RECEIPT, out -> out.number(1).number(2).number(3));
    return Stream.of(foreign, foreign + "==", "A", idOf(1, 2)).map(seed -> seed.getBytes(UTF_8));
  }

  @MethodSource("seeds")
  @FuzzTest(maxDuration = "30s")
  void madeUpTextIsNoHandleAndNoOtherMessagesId(byte[] input) {
    String text = new String(input, UTF_8);
    for (var kind : Handles.Kind.values()) assertThat(HANDLES.open(kind, text)).isNull();
    var place = IDS.locate(text);
    if (place != null)
      assertThat(idOf(place.subject(), place.serial())).isEqualToIgnoringCase(text);
  }

  private static String idOf(long subject, long serial) {
    var id = new Encoder(0);
    IDS.write(id, subject, serial);
    return id.toBytes().asUtf8();
  }
}
