package com.tidewell.tideq.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Numbers are read and written a word at a time, and stored data has them a byte at a time. */
class NumbersTest {
  @Test
  void everyLengthKeepsItsStoredForm() {
    for (long value : values()) {
      assertThat(new Encoder(0).number(value).toBytes().toArray()).isEqualTo(storedForm(value));
    }
  }

  @Test
  void numberIsReadWhateverFollowsIt() {
    for (long value : values()) {
      byte[] stored = storedForm(value);
      for (int following = 0; following < 10; following++) {
        byte[] array = Arrays.copyOf(stored, stored.length + following);
        Arrays.fill(array, stored.length, array.length, (byte) (following % 2 == 0 ? -1 : 0x7F));
        var in = new Decoder(Bytes.wrap(array));

        assertThat(in.number()).isEqualTo(value);
        assertThat(in.remaining()).isEqualTo(following);
      }
    }
  }

  @Test
  void numberThatEndsPastTheMessageIsRefused() {
    for (long value : values()) {
      byte[] stored = storedForm(value);
      var in = new Decoder().borrow(Arrays.copyOf(stored, 32), 0, stored.length - 1);

      assertThatThrownBy(in::number).isInstanceOf(MalformedException.class);
    }
  }

  private static long[] values() {
    var random = new SplittableRandom(1);
    return IntStream.range(0, Long.SIZE)
        .boxed()
        .flatMapToLong(bit -> LongStream.of(1L << bit, (1L << bit) - 1, random.nextLong() >>> bit))
        .flatMap(value -> LongStream.of(value, -value))
        .toArray();
  }

  private static byte[] storedForm(long value) {
    var out = new ByteArrayOutputStream();
    for (; (value & ~0x7FL) != 0; value >>>= 7) out.write((int) value | 0x80);
    out.write((int) value);
    return out.toByteArray();
  }
}
