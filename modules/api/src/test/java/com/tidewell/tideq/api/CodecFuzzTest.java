package com.tidewell.tideq.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.MalformedException;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Each run tries the seeds. To search, set {@code JAZZER_FUZZ=1}. */
class CodecFuzzTest {
  static Stream<byte[]> seeds() {
    return Stream.<Encodable>concat(CodecTest.calls().stream(), CodecTest.replies().stream())
        .map(value -> value.toBytes().toArray());
  }

  @MethodSource("seeds")
  @FuzzTest(maxDuration = "30s")
  void anyBytesAreReadFaithfullyOrRefusedAsMalformed(byte[] input) {
    assertFaithful(input, Call::decode);
    assertFaithful(input, Reply::decode);
  }

  @Test
  void soIsEverySampleWithAnyOneByteChanged() {
    seeds()
        .forEach(seed -> {
          for (int position = 0; position < seed.length; position++) {
            for (int value : new int[] {0, 1, 2, 0x7f, 0x80, 0xff}) {
              var changed = seed.clone();
              changed[position] = (byte) value;
              assertFaithful(changed, Call::decode);
              assertFaithful(changed, Reply::decode);
            }
          }
        });
  }

  static <T extends Encodable> void assertFaithful(byte[] input, Function<Decoder, T> decode) {
    T value;
    try {
      value = decode.apply(new Decoder(Bytes.wrap(input)));
    } catch (MalformedException _) {
      return;
    }
    assertThat(decode.apply(new Decoder(value.toBytes()))).isEqualTo(value);
  }
}
