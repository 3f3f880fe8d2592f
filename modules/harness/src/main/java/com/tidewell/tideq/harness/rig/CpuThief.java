package com.tidewell.tideq.harness.rig;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandleProxies;
import java.util.concurrent.TimeUnit;
import java.util.function.IntBinaryOperator;

/** Takes a node's cores away for a part of every 40 ms, as a busy host does to its guest. */
public final class CpuThief implements AutoCloseable {
  private static final long PERIOD_MICROS = 40_000;
  private static final int SIGCONT = 18;
  private static final int SIGSTOP = 19;
  private static final IntBinaryOperator KILL = linkKill();

  private final Thread thread;
  private volatile boolean closed;

  public CpuThief(NodeProcess node, int percentLeft) {
    int pid = (int) node.handle().orElseThrow().pid();
    long leftMicros = PERIOD_MICROS * percentLeft / 100;
    thread =
        Thread.ofPlatform()
            .daemon()
            .start(() -> {
              while (!closed) {
                signal(pid, SIGSTOP, PERIOD_MICROS - leftMicros);
                signal(pid, SIGCONT, leftMicros);
              }
            });
  }

  private static void signal(int pid, int signal, long thenWaitMicros) {
    var _ = KILL.applyAsInt(pid, signal);
    Uninterruptibles.sleepUninterruptibly(thenWaitMicros, TimeUnit.MICROSECONDS);
  }

  @SuppressWarnings("restricted")
  private static IntBinaryOperator linkKill() {
    var linker = Linker.nativeLinker();
    var type =
        FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT);
    return MethodHandleProxies.asInterfaceInstance(
        IntBinaryOperator.class,
        linker.downcallHandle(linker.defaultLookup().findOrThrow("kill"), type));
  }

  @Override
  public void close() {
    closed = true;
    Uninterruptibles.joinUninterruptibly(thread);
  }
}
