package com.tidewell.tideq.storage.local;

import com.tidewell.tideq.base.Loop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** The threads of a disk. Once a task has failed on any of them, none runs another. */
final class Workers {
  private static final long STOP_SECONDS = 10;

  private final Consumer<Throwable> onFailure;
  private final List<Worker> workers = new CopyOnWriteArrayList<>();
  private final AtomicBoolean stopped = new AtomicBoolean();

  Workers(Consumer<Throwable> onFailure) {
    this.onFailure = onFailure;
  }

  Loop start(String name) {
    var worker = new Worker(name, stopped::get, this::fail);
    workers.add(worker);
    return worker;
  }

  /** Interrupts nothing, which would close files under their users. Gives whether all ended. */
  boolean stop() {
    stopped.set(true);
    workers.forEach(Worker::wake);
    return workers.stream().allMatch(worker -> worker.awaitEnd(Duration.ofSeconds(STOP_SECONDS)));
  }

  private void fail(Throwable cause) {
    if (stopped.compareAndSet(false, true)) onFailure.accept(cause);
  }
}
