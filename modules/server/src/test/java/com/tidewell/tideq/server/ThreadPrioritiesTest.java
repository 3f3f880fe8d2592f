package com.tidewell.tideq.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class ThreadPrioritiesTest {
  private record Period(double cores, double compilerCores) {}

  @Test
  @EnabledOnOs(OS.LINUX)
  void onlyTheNamedThreadYields() throws Exception {
    int before = ownNiceness();
    var named =
        new FutureTask<>(() -> {
          new ThreadPriorities().lower(Map.of("chore", 19));
          return ownNiceness();
        });
    Thread.ofPlatform().name("chore-1").start(named);

    assertThat(named.get()).isEqualTo(19);
    assertThat(ownNiceness()).isEqualTo(before);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aHastenedThreadGetsShortSlicesAndKeepsItsNiceness() throws Exception {
    var release = Splitter.onPattern("\\D").splitToList(System.getProperty("os.version"));
    assumeTrue(
        Integer.parseInt(release.get(0)) * 1_000 + Integer.parseInt(release.get(1)) >= 6_012);
    var schedule = Path.of("/proc/thread-self/sched");
    assumeTrue(Files.exists(schedule));
    var named =
        new FutureTask<>(() -> {
          new ThreadPriorities().lower(Map.of("prompt", 19));
          ThreadPriorities.hasten("prompt");
          assertThat(ownNiceness()).isEqualTo(19);
          return Files.readString(schedule);
        });
    Thread.ofPlatform().name("prompt-1").start(named);

    String slice = "se.slice +: +" + ShortSlices.SLICE_NANOS + "\n";
    assertThat(named.get()).containsPattern(slice);
    assertThat(Files.readString(schedule)).doesNotContainPattern(slice);
  }

  @Test
  void processIsWarmOnlyOnceItIsBusyAndCompilesLittle() {
    var idle = new Period(0.05, 0);
    var cold = new Period(1, 0.5);
    var warm = new Period(0.8, 0.05);
    var periods = new ArrayDeque<>(List.of(idle, cold, cold, idle, warm, idle));
    var cpuMillis = new AtomicLong();
    var compilerMillis = new AtomicLong();
    long millis = ThreadPriorities.PERIOD.toMillis();

    ThreadPriorities.awaitWarmth(
        cpuMillis::get,
        compilerMillis::get,
        () -> {
          var period = periods.remove();
          cpuMillis.addAndGet(Math.round(period.cores * millis));
          compilerMillis.addAndGet(Math.round(period.compilerCores * millis));
        });

    assertThat(periods).containsExactly(idle);
  }

  private static int ownNiceness() throws IOException {
    String stat = Files.readString(Path.of("/proc/thread-self/stat"));
    var afterName = Splitter.on(' ').splitToList(stat.substring(stat.lastIndexOf(')') + 2));
    return Integer.parseInt(afterName.get(16));
  }
}
