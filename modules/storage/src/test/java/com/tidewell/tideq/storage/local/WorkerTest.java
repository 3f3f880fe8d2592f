package com.tidewell.tideq.storage.local;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Loop;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class WorkerTest {
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private final Workers workers = new Workers(failure::complete);
  private final Loop worker = workers.start("test");

  @AfterEach
  void stop() {
    assertThat(workers.stop()).isTrue();
  }

  @Test
  void noWakeUpIsLost() throws InterruptedException {
    var ran = new Semaphore(0);
    for (int i = 0; i < 5_000; i++) {
      worker.execute(ran::release);
      assertThat(ran.tryAcquire(30, SECONDS)).isTrue();
    }
  }

  @Test
  void timersRunInOrderPastALaterOneUnlessCancelled() throws Exception {
    var ran = new ArrayList<String>();
    var done = new CompletableFuture<Object>();
    worker.schedule(3_600_000, () -> ran.add("too late"));

    worker.execute(() -> {
      worker.schedule(0, () -> ran.add("cancelled")).cancel();
      worker.schedule(5, () -> ran.add("first"));
      worker.schedule(5, () -> ran.add("second"));
      worker.schedule(20, () -> done.complete(this));
    });

    done.get(30, SECONDS);
    assertThat(ran).containsExactly("first", "second");
  }

  @Test
  void afterAFailureNoWorkerRunsATask() throws Exception {
    var other = workers.start("other");
    var ran = new CompletableFuture<Object>();

    worker.execute(() -> {
      throw new IllegalStateException("broken");
    });

    assertThat(failure.get(30, SECONDS)).hasMessage("broken");
    other.execute(() -> ran.complete(this));
    assertThat(workers.stop()).isTrue();
    assertThat(ran).isNotDone();
  }
}
