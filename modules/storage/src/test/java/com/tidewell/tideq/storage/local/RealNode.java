package com.tidewell.tideq.storage.local;

import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.storage.GroupStorage;
import com.tidewell.tideq.storage.NodeStorage;
import com.tidewell.tideq.storage.StorageSettings;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Storage on real files, with calls that wait for their outcome. */
final class RealNode implements AutoCloseable {
  final NodeStorage storage;
  private final CompletableFuture<Object> failure = new CompletableFuture<>();
  private final Workers threads = new Workers(failure::completeExceptionally);
  private final Loop loop = newLoop();

  RealNode(Path directory, StorageSettings settings) {
    storage =
        NodeStorage.open(
            LocalDisk.open(directory, settings, failure::completeExceptionally), settings);
  }

  static void format(Path directory) {
    try (var disk = LocalDisk.open(directory, StorageSettings.of(0), _ -> {})) {
      NodeStorage.format(disk);
    }
  }

  Loop newLoop() {
    return threads.start("test-loop");
  }

  /** Starts an operation on the group's loop, and waits until it has called back. */
  void await(int group, BiConsumer<GroupStorage, Runnable> operation) {
    var done = new CompletableFuture<Object>();
    loop.execute(() -> operation.accept(storage.attach(group, loop), () -> done.complete(this)));
    join(done);
  }

  void run(int group, Consumer<GroupStorage> task) {
    await(
        group,
        (storage, done) -> {
          task.accept(storage);
          done.run();
        });
  }

  /** Fails as soon as any task of the node does. */
  void join(CompletableFuture<?> future) {
    CompletableFuture.anyOf(future, failure).orTimeout(5, TimeUnit.MINUTES).join();
  }

  @Override
  public void close() {
    threads.stop();
    storage.close();
  }
}
