package com.tidewell.tideq.queue.topic;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.base.Decoder;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CursorTest {
  @Test
  void nextLeaderKnowsWhichCopiesALossHasUndone() {
    var cursor = new Cursor(new Part(1, 7), 3);
    LongStream.rangeClosed(1, 15).forEach(cursor::add);
    cursor.pass(10, 10, 500);
    var _ = cursor.rewind(4);
    cursor.pass(2, 2, 40);

    var next = Cursor.decode(new Decoder(cursor.toBytes()));

    assertThat(next.lossesAllowed()).as("so it sends nothing past them").isLessThan(4);
    var _ = next.rewind(4);
    assertThat(next.sent()).isZero();
    assertThat(next.undoneThrough()).isEqualTo(10);
  }
}
