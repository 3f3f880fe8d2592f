package com.tidewell.tideq.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.raft.MemoryPages;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PagedSetTest {
  /** A space with one cached bitmap, of which the test uses one set. */
  private static final class Stored {
    final MemoryPages table = new MemoryPages();
    Bitmaps bitmaps = new Bitmaps(table, 1);
    Space space = new Space(1, bitmaps);

    void saveAndLoad() {
      Bytes row = space.toBytes();
      table.put(Rows.space(1), row);
      bitmaps.save();
      bitmaps = new Bitmaps(table, 1);
      space = Space.decode(1, bitmaps, new Decoder(row));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5})
  void behavesAsASetAndStoresEqualSetsEqually(int borders) {
    var random = new SplittableRandom(borders);
    var stored = new Stored();
    var model = new TreeSet<Long>();
    for (int step = 0; step < 10_000; step++) {
      var set = stored.space.pages;
      long number = nearABorder(random, borders);
      int choice = random.nextInt(20);
      if (choice < 12) {
        set.add(number);
        model.add(number);
      } else if (choice < 19) {
        set.remove(number);
        model.remove(number);
      } else {
        set.removeThrough(number);
        model.headSet(number, true).clear();
      }
      long probe = nearABorder(random, borders);
      assertThat(set.contains(probe)).isEqualTo(model.contains(probe));
      assertThat(set.ceiling(probe))
          .isEqualTo(Objects.requireNonNullElse(model.ceiling(probe), Runs.NONE));
      assertThat(set.last()).isEqualTo(model.isEmpty() ? Runs.NONE : model.last());
      if (random.nextInt(5) > 0) continue;

      var rebuilt = new Stored();
      model.forEach(rebuilt.space.pages::add);
      rebuilt.saveAndLoad();
      stored.saveAndLoad();
      assertThat(stored.table.rows).isEqualTo(rebuilt.table.rows);
    }
  }

  private static long nearABorder(SplittableRandom random, int borders) {
    return (1L + random.nextInt(borders)) * Bitmaps.BITS + random.nextInt(-10, 10);
  }
}
