package com.tidewell.tideq.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Decoder;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class RunsTest {
  @Property
  void behavesAsASetAndEncodesEqualSetsEqually(@ForAll List<@IntRange(max = 199) Integer> steps) {
    var runs = new Runs();
    var model = new TreeSet<Long>();
    for (int step : steps) {
      long number = step % 20;
      if (step < 130) {
        runs.add(number);
        model.add(number);
      } else if (step < 190) {
        runs.remove(number);
        model.remove(number);
      } else {
        runs.removeThrough(number);
        model.headSet(number, true).clear();
      }
    }

    var decoded = new Runs();
    Runs.read(new Decoder(runs.toBytes()), decoded::addAbsent);
    for (long number = 0; number <= 20; number++) {
      assertThat(decoded.ceiling(number))
          .isEqualTo(Objects.requireNonNullElse(model.ceiling(number), Runs.NONE));
    }
    var rebuilt = new Runs();
    model.forEach(rebuilt::add);
    assertThat(rebuilt.toBytes()).isEqualTo(runs.toBytes());
  }
}
