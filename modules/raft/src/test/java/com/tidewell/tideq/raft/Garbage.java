package com.tidewell.tideq.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.MalformedException;
import java.util.SplittableRandom;
import java.util.function.Function;

/** Feeds a decoder seeded noise, mostly of small numbers so that much of it is a valid message. */
public final class Garbage {
  private Garbage() {}

  /** Each input is refused as malformed, or gives a message that survives a round trip. */
  public static <T extends Encodable> void assertReadBackOrRefused(Function<Decoder, T> decode) {
    var random = new SplittableRandom(1);
    int valid = 0;
    for (int input = 0; input < 30_000; input++) {
      var bytes = new byte[random.nextInt(64)];
      for (int i = 0; i < bytes.length; i++)
        bytes[i] = (byte) random.nextInt(random.nextInt(10) == 0 ? 256 : 5);
      T message;
      try {
        message = decode.apply(new Decoder(Bytes.wrap(bytes)));
      } catch (MalformedException _) {
        continue;
      }
      valid++;
      assertThat(decode.apply(new Decoder(message.toBytes()))).isEqualTo(message);
    }
    assertThat(valid).isGreaterThan(1_000);
  }
}
