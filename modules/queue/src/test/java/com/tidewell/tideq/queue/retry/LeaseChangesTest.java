package com.tidewell.tideq.queue.retry;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.retry.AttemptStamp;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LeaseChangesTest {
  @Test
  void everyCallOfTheLastFiveMinutesMayHaveBeenMadeAtAnyPaceAndWithAnyTimeouts() {
    var random = new Random(1);
    for (int mostGapMillis : new int[] {1, 500, 4_000, 5_000, 10_000}) {
      var changes = new LeaseChanges();
      long[] madeMillis = new long[600];
      int[] seconds = random.ints(madeMillis.length, 0, 100).toArray();
      for (int call = 1; call < madeMillis.length; call++) {
        long nowMillis = madeMillis[call - 1] + random.nextInt(mostGapMillis);
        for (int old = call - 1; old > 0 && nowMillis - madeMillis[old] < 315_000; old--)
          assertThat(changes.mayHaveMade(stamp(old), seconds[old], nowMillis)).isTrue();
        madeMillis[call] = nowMillis;
        changes.add(stamp(call), nowMillis);
        changes.addTimeout(seconds[call], nowMillis);
        changes = decode(new Decoder(changes.toBytes()));
      }
    }
  }

  @Test
  void aRecordOfFormat3IsReadWithoutItsStamps() {
    var stored = new Encoder(16).number(1_000).u8(2).fixed32(0x801).fixed32(0x401).toBytes();

    var changes = decode(new Decoder(stored));

    assertThat(changes.isEmpty()).isTrue();
  }

  private static long stamp(int call) {
    return AttemptStamp.of(call << 10, 1);
  }

  private static LeaseChanges decode(Decoder in) {
    var changes = new LeaseChanges();
    changes.decode(in);
    return changes;
  }
}
