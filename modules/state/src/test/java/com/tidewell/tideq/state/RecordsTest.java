package com.tidewell.tideq.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.raft.MemoryPages;
import com.tidewell.tideq.state.WriteOutcome.Refused;
import com.tidewell.tideq.state.WriteOutcome.Written;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecordsTest {
  private static final long SPACE = 6;
  private static final int RUNS = 200_000;

  private static Records open(MemoryPages table) {
    return new Records(table, 2, List.of());
  }

  private static WriteOutcome create(Records records, long key) {
    records.relyOn(0);
    return records.apply(new Write.Create(SPACE, key, Bytes.EMPTY, false));
  }

  private static MemoryPages withEvenKeysRetired() {
    var table = new MemoryPages();
    var records = open(table);
    for (long key = 2; key <= 2 * RUNS; key += 2)
      records.apply(new Write.Retire(SPACE, key, ((Written) create(records, key)).revision()));
    records.save();
    return table;
  }

  @Test
  void retiredKeysInManyRunsTakeSmallRowsThatGoWithTheFloor() {
    var table = withEvenKeysRetired();

    assertThat(table.rows.values()).allMatch(row -> row.length() <= 4097).hasSizeLessThan(20);
    var records = open(table);
    assertThat(create(records, RUNS)).isEqualTo(Refused.CLOSED);
    records.apply(new Write.RaiseFloor(SPACE, 0, 2 * RUNS));
    records.save();
    assertThat(table.rows.keySet()).containsExactly(Rows.HEADER, Rows.space(SPACE));
  }

  @Test
  void formatOneBecomesTheRowsOfAReplicaThatAppliedTheSameWritesAnew() {
    var old = new MemoryPages();
    old.put(Rows.HEADER, new Encoder(8).u8(1).number(2 * RUNS).number(0).toBytes());
    var row = new Encoder(2 * RUNS).number(0).number(0).number(RUNS);
    for (int run = 0; run < RUNS; run++) row.number(2).number(0);
    old.put(Rows.space(SPACE), row.number(0).toBytes());

    open(old).save();

    assertThat(old.rows).isEqualTo(withEvenKeysRetired().rows);
  }
}
