package com.tidewell.tideq.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import java.util.LinkedHashMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PackedRowsTest {
  private static final int KEYS = 500;

  @ParameterizedTest
  @ValueSource(ints = {3, 1_000})
  void behavesAsASortedMapAndKeepsNoPileOfOldValues(int putsPerScan) {
    var random = new SplittableRandom(putsPerScan);
    var rows = new PackedRows();
    var spare = new PackedRows();
    var model = new TreeMap<Bytes, Bytes>();
    for (int step = 1; step <= 30_000; step++) {
      var key = anyKey(random);
      var value =
          random.nextInt(5) == 0 ? null : Bytes.utf8(("v" + step).repeat(random.nextInt(40)));
      rows.put(new Decoder(key), value == null ? null : new Decoder(value));
      model.put(key, value);

      if (step % 777 == 0) {
        var former = rows;
        spare.copyFrom(former);
        rows = spare;
        spare = former;
      }

      var probe = anyKey(random);
      int row = rows.find(probe);
      assertThat(row != PackedRows.NO_ROW).isEqualTo(model.containsKey(probe));
      if (row != PackedRows.NO_ROW) assertThat(rows.copyOfValue(row)).isEqualTo(model.get(probe));
      if (step % putsPerScan == 0 && key.compareTo(probe) <= 0) {
        assertThat(rows.between(key, probe).mapToObj(rows::copyOfKey).toList())
            .isEqualTo(model.subMap(key, probe).keySet().stream().toList());
      }
      if (step % 10_000 > 0) continue;

      var written = new LinkedHashMap<Bytes, Bytes>();
      rows.writeTo((k, v) -> written.put(k.rest(), v == null ? null : v.rest()));
      assertThat(written).containsExactlyEntriesOf(model);
      assertThat(rows.capacityBytes()).isLessThan(512 << 10);
      rows.clear();
      model.clear();
    }
  }

  private static Bytes anyKey(SplittableRandom random) {
    return Bytes.utf8("é".repeat(random.nextInt(2)) + random.nextInt(KEYS / 2));
  }
}
