package com.tidewell.tideq.raft.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.MalformedException;
import com.tidewell.tideq.raft.Puppets;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class MessageTest {
  @Property
  void anyBytesAreAMessageOrMalformed(
      @ForAll @IntRange(max = 22) int kind, @ForAll @Size(max = 60) byte[] rest) {
    Message message;
    try {
      message =
          Puppets.decode(new Decoder(new Encoder(64).u8(kind).raw(Bytes.wrap(rest)).toBytes()));
    } catch (MalformedException _) {
      return;
    }
    var again = Puppets.decode(new Decoder(message.toBytes()));
    if (message instanceof Record) assertThat(again).isEqualTo(message);
    else
      assertThat(again)
          .usingRecursiveComparison()
          .ignoringFields("arrays", "check")
          .isEqualTo(message);
  }

  @Property
  void appendThatIsCutShortKeepsWholeEntriesOrIsMalformed(@ForAll @IntRange(max = 83) int length) {
    var whole = Puppets.append(3, 7, 2, 6, 10, 11, 12).toBytes();
    var cut = whole.slice(0, length);
    int entryBytes = (whole.length() - Puppets.append(3, 7, 2, 6).toBytes().length()) / 3;
    int missing = whole.length() - length;

    if (missing % entryBytes == 0) {
      assertThat(Puppets.decode(new Decoder(cut)).toBytes()).isEqualTo(cut);
    } else {
      assertThatThrownBy(() -> Puppets.decode(new Decoder(cut)))
          .isInstanceOf(MalformedException.class);
    }
  }
}
