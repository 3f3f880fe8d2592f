package com.tidewell.tideq.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.MalformedException;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class MessageTest {
  @Property
  void anyBytesAreAMessageOrMalformed(
      @ForAll @IntRange(max = 20) int kind, @ForAll @Size(max = 60) byte[] rest) {
    Message message;
    try {
      message =
          Puppets.decode(new Decoder(new Encoder(64).u8(kind).raw(Bytes.wrap(rest)).toBytes()));
    } catch (MalformedException _) {
      return;
    }
    var again = Puppets.decode(new Decoder(message.toBytes()));
    assertThat(again).usingRecursiveComparison().isEqualTo(message);
  }
}
