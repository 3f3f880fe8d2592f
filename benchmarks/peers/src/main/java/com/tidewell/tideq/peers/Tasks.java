package com.tidewell.tideq.peers;

import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Threads for the drivers. */
final class Tasks {
  interface Task {
    void run() throws Exception;
  }

  private Tasks() {}

  /** Runs in the background. A failure counts as one of the run's errors. */
  static Thread spawn(Messages messages, Task task) {
    return Thread.ofPlatform()
        .daemon()
        .start(() -> {
          try {
            task.run();
          } catch (Exception e) {
            messages.error(e);
          }
        });
  }

  /** Runs tasks 0 to count - 1 on a pool, and throws the first failure. */
  static void runAll(int threads, int count, IntFunction<Task> tasks) throws Exception {
    List<Callable<Integer>> calls =
        IntStream.range(0, count)
            .<Callable<Integer>>mapToObj(i ->
                () -> {
                  tasks.apply(i).run();
                  return i;
                })
            .toList();
    try (var pool = Executors.newFixedThreadPool(threads)) {
      for (var result : pool.invokeAll(calls)) {
        result.get();
      }
    }
  }
}
