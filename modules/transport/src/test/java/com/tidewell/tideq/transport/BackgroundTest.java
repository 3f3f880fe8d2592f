package com.tidewell.tideq.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.util.concurrent.Uninterruptibles;
import com.tidewell.tideq.base.Loop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class BackgroundTest {
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final LoopGroup group = new LoopGroup(1, failures::add);
  private final Loop loop = group.loop(0);

  @AfterEach
  void stop() {
    group.close();
    assertThat(failures).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"10, 100, 0.99", "500, 100, 0.5", "5000, 100, 0.2", "5000, 20000, 0.2"})
  void shortTurnsAreFilledAndLongOnesKeepAFloor(long turnMicros, long taskMicros, double share) {
    assertThat(shareOf(Background.chores(List.of()), turnMicros, taskMicros, false))
        .isCloseTo(share, within(0.01));
  }

  @ParameterizedTest
  @CsvSource({"10, false, 0.99", "1500, false, 0.5", "5000, false, 0.2", "500, true, 0.06"})
  void spareTimeIsWhatTheCallsLeave(long turnMicros, boolean areCallsWaiting, double share) {
    assertThat(shareOf(Background.spareTime(List.of()), turnMicros, 100, areCallsWaiting))
        .isCloseTo(share, within(0.01));
  }

  private static double shareOf(
      Background background, long turnMicros, long taskMicros, boolean areCallsWaiting) {
    long spentMicros = 0;

    for (int turn = 0; turn < 1_000; turn++) {
      background.earn(1000 * turnMicros, 0, areCallsWaiting);
      for (; background.hasCredit(); spentMicros += taskMicros) background.spend(1000 * taskMicros);
    }

    return spentMicros / (spentMicros + 1000.0 * turnMicros);
  }

  @Test
  void aTaskWaitsForTheTurnsOtherWorkAndItsOutput() {
    var order = new CopyOnWriteArrayList<String>();
    var done = new CompletableFuture<Boolean>();

    loop.execute(() -> {
      loop.inBackground(() -> {
        order.add("background");
        loop.afterTurn(() -> done.complete(true));
      });
      loop.execute(() -> order.add("task"));
      loop.afterTurn(() -> order.add("output"));
    });

    done.join();
    assertThat(order).containsExactly("task", "output", "background");
  }

  @Test
  void endlessWorkOfEitherKindStarvesNeither() {
    var steps = new AtomicInteger();
    var tasks = new AtomicInteger();

    repeat(loop::inBackground, steps);
    repeat(loop, tasks);

    TestLoops.await(() -> steps.get() > 1_000 && tasks.get() > 1_000);
  }

  @Test
  void aThreadWhoseCallsWaitElsewhereDoesNotSpinForItsShare() {
    var turns = new AtomicInteger();
    var steps = new AtomicInteger();
    group.thread(0).afterLinks(turns::incrementAndGet);
    Executor slowSteps =
        step ->
            loop.inSpareTime(() -> {
              Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(2));
              step.run();
            });

    loop.execute(() -> {
      loop.countWaitingLines(1);
      repeat(slowSteps, steps);
    });

    TestLoops.await(() -> steps.get() > 100);
    assertThat(turns.get() / steps.get()).isLessThan(100);
  }

  private static void repeat(Executor executor, AtomicInteger count) {
    executor.execute(() -> {
      count.updateAndGet(runs -> Math.min(runs + 1, 1_000_000));
      repeat(executor, count);
    });
  }
}
