package com.tidewell.tideq.queue.view;

import static com.tidewell.tideq.queue.support.SequenceSet.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.queue.support.TimedSet;
import com.tidewell.tideq.queue.support.ViewCaps;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MessageWindowTest {
  private static final long DEADLINE_MILLIS = 1_000;
  private static final long MESSAGES = 3_000;

  private final MessageWindow window =
      new MessageWindow(ViewCaps.DEFAULT.window()) {
        @Override
        Overflow newOverflow() {
          return new Overflow(
              new TimedSet(ViewCaps.DEFAULT.blockBits()) {
                @Override
                public long deadlineMillis(long sequence) {
                  return DEADLINE_MILLIS;
                }
              });
        }

        @Override
        void spill(long sequence, boolean inFlight, Overflow into) {
          if (inFlight) into.inFlight.add(sequence, DEADLINE_MILLIS);
          else into.visible.add(sequence);
        }
      };

  @ParameterizedTest
  @ValueSource(ints = {2, 30, 63, 64, 65, 200})
  void behavesAsPlainSetsHoweverFarItSlides(int reach) {
    var random = new SplittableRandom(reach);
    var visible = new TreeSet<>(LongStream.rangeClosed(1, MESSAGES + 2L * reach).boxed().toList());
    var inFlight = new TreeSet<Long>();
    var finished = new TreeSet<Long>();
    for (long step = 0; step < 8 * MESSAGES; step++) {
      long sequence = Math.max(1, step / 8 + random.nextInt(-reach, reach + 1));
      if (random.nextInt(300) == 0) {
        window.removeThrough(sequence);
        visible.headSet(sequence, true).clear();
        inFlight.headSet(sequence, true).clear();
      } else if (visible.remove(sequence)) {
        claim(sequence);
        inFlight.add(sequence);
      } else if (inFlight.remove(sequence)) {
        window.removeInFlight(sequence);
        boolean lapses = random.nextInt(4) == 0;
        if (lapses) window.addVisible(sequence);
        else window.addFinished(sequence);
        (lapses ? visible : finished).add(sequence);
      }
      window.dropOverflowIfEmpty();

      long oldest = Math.min(visible.first(), inFlight.isEmpty() ? NONE : inFlight.first());
      long probe = Math.max(1, step / 8 + random.nextInt(-100 - reach, reach));
      assertThat(window.oldest()).isEqualTo(oldest);
      assertThat(window.isVisible(probe)).isEqualTo(visible.contains(probe));
      assertThat(window.isInFlight(probe)).isEqualTo(inFlight.contains(probe));
      assertThat(window.nextVisible(probe)).isEqualTo(visible.ceiling(probe));
      assertThat(window.visibleCount(visible.last())).isEqualTo(visible.size());
      assertThat(window.inFlightCount()).isEqualTo(inFlight.size());
      assertThat(window.undelayedThrough(probe))
          .isEqualTo(visible.headSet(probe, true).size() + inFlight.headSet(probe, true).size());
      assertThat(window.nextFinished(Math.max(probe, oldest)))
          .isEqualTo(Objects.requireNonNullElse(finished.ceiling(Math.max(probe, oldest)), NONE));
      if (random.nextInt(20) == 0) window.forgetFinishedThrough(oldest - 1);
    }
  }

  @Test
  void aWindowFullOfLeasesInOrderNeedsNoOverflow() {
    for (long sequence = 1; sequence <= MESSAGES; sequence++) {
      if (sequence > ViewCaps.DEFAULT.window()) {
        window.removeInFlight(sequence - ViewCaps.DEFAULT.window());
        window.addFinished(sequence - ViewCaps.DEFAULT.window());
      }
      claim(sequence);
    }
    assertThat(window.overflow()).isNull();

    claim(MESSAGES + 1);

    assertThat(window.overflow()).isNotNull();
  }

  private void claim(long sequence) {
    window.removeVisible(sequence);
    window.addInFlight(sequence, DEADLINE_MILLIS);
  }
}
