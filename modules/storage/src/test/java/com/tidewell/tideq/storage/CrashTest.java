package com.tidewell.tideq.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Bytes;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CrashTest {
  private static final int LOAD_STEPS = 200;

  @ParameterizedTest(name = "power cut: {0}")
  @ValueSource(booleans = {true, false})
  void crashAtEveryStepLosesNothingAcknowledged(boolean cutPower) {
    var whole = new Workload(1);
    long stepsBefore = whole.node.disk.steps();
    whole.start();
    whole.run(LOAD_STEPS);
    assertThat(whole.node.storage.stats().freedSegments()).isPositive();
    assertThat(whole.node.storage.stats().evacuatedBytes()).isPositive();

    for (long step = 0; step < whole.node.disk.steps() - stepsBefore; step++) {
      var workload = new Workload(1);
      workload.node.disk.crashAfter(step, cutPower);
      workload.start();
      workload.run(LOAD_STEPS);

      workload.start();
      workload.node.disk.cutPower();
      workload.start();
      workload.verifyBodies();
    }
  }

  /** On so uneven a disk, the pages could often be flushed sooner than the log is synced. */
  @Test
  void pagesNeverShowARecordThatAPowerCutTook() {
    int shown = 0;
    for (long seed = 0; seed < 200; seed++) {
      var node = TestNode.started(seed);
      node.disk.setLatency(30, 30_000);
      var group = node.group(0);
      var written = new AtomicReference<Location>();
      group.beforeCheckpoint(() -> {
        written.set(group.append(Bytes.utf8("last"), Bytes.EMPTY));
        group.retain(written.get());
        group.pages(0).put(Bytes.EMPTY, Bytes.utf8("last"));
      });

      node.disk.crashInCheckpoint(seed % 4, /* cutPower= */ true);
      group.checkpoint(() -> {});
      node.simulation.runUntil(() -> !node.process.isAlive());
      node.start();

      if (node.group(0).pages(0).get(Bytes.EMPTY) == null) continue;
      shown++;
      assertThat(node.read(0, written.get())).as("seed %d", seed).isNotNull();
    }
    assertThat(shown).isPositive();
  }

  /** More seeds: {@code -Dtideq.seeds=100000}. */
  @Test
  void repeatedCrashesAndStallsLoseNothingAcknowledged() {
    LongStream.range(0, Long.getLong("tideq.seeds", 150))
        .parallel()
        .forEach(CrashTest::crashRepeatedly);
  }

  @Test
  void seedReplaysExactly() {
    assertThat(crashRepeatedly(7)).isEqualTo(crashRepeatedly(7));
  }

  private static long crashRepeatedly(long seed) {
    var workload = new Workload(seed);
    var disk = workload.node.disk;
    var random = workload.node.simulation.random();
    try {
      for (int run = 0; run < 10; run++) {
        disk.crashAfter(random.nextInt(random.nextBoolean() ? 25 : 800), random.nextBoolean());
        workload.start();
        workload.verifyBodies();
        workload.run(random.nextInt(150));
        disk.stall(random.nextInt(4) == 0 ? random.nextInt(3000) : 0);
        workload.run(random.nextInt(150));
        if (random.nextBoolean()) disk.cutPower();
      }
      disk.cancelCrash();
      workload.start();
      workload.verifyBodies();
    } catch (AssertionError e) {
      throw new AssertionError("seed " + seed, e);
    }
    return workload.node.simulation.eventCount();
  }
}
