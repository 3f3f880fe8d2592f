package com.tidewell.tideq.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Loop;
import io.netty.channel.Channel;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Groups of loops whose threads a test chooses, and not the load. */
public final class TestLoops {
  private TestLoops() {}

  public static LoopGroup onOwnThreads(int size, Consumer<Throwable> onFailure) {
    return new LoopGroup(size, size, onFailure);
  }

  public static void moveClient(
      LoopGroup group, Channel channel, int from, int to, Acceptor.Server server) {
    group.loop(from).removeClient(channel, () -> group.loop(to).addClient(channel, server));
  }

  static void spreadOver(LoopGroup group, int threads) {
    group.spreadOver(threads, 0);
    await(() -> group.activeThreads() == threads);
  }

  /** Has the loop's thread do nothing else for most of its time. */
  static void keepBusy(Loop loop, BooleanSupplier goesOn) {
    loop.execute(() -> {
      LockSupport.parkNanos(1_000_000);
      if (goesOn.getAsBoolean()) keepBusy(loop, goesOn);
    });
  }

  /** The test's own timeout ends the wait. */
  static void await(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      LockSupport.parkNanos(1_000_000);
      assertThat(Thread.currentThread().isInterrupted()).as("timed out").isFalse();
    }
  }
}
