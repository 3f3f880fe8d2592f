package com.tidewell.tideq.backup.archive;

import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Runs calls to a store on other threads, so that no loop ever waits for one. */
public record Errands(Executor workers) {
  @FunctionalInterface
  public interface Call<T> {
    T run() throws IOException;
  }

  /**
   * Exactly one of the callbacks runs, on that loop. A failure is told in words for an operator.
   */
  public <T> void run(Executor loop, Call<T> call, Consumer<T> done, Consumer<String> failed) {
    workers.execute(() -> {
      try {
        T result = call.run();
        loop.execute(() -> done.accept(result));
      } catch (IOException | RuntimeException e) {
        loop.execute(() -> failed.accept(explain(e)));
      }
    });
  }

  /** The messages of the file system's exceptions are only a path. */
  public static String explain(Exception failure) {
    boolean speaks =
        failure instanceof BadObjectException || failure.getClass() == IOException.class;
    return speaks ? String.valueOf(failure.getMessage()) : failure.toString();
  }
}
