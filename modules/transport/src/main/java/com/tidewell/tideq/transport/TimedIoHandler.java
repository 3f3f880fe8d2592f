package com.tidewell.tideq.transport;

import com.tidewell.tideq.base.Invariant;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/** Tells the time that a thread waits for its sockets from the time that it works on them. */
final class TimedIoHandler implements IoHandler, IoHandlerContext {
  private final IoHandler handler;
  private @Nullable IoHandlerContext context;
  private final IdentityHashMap<IoHandle, IoHandle> expected = new IdentityHashMap<>();
  private long waitedNanos;

  TimedIoHandler(IoHandler handler) {
    this.handler = handler;
  }

  /** Puts that socket between epoll and a channel that is about to be registered. */
  void interpose(IoHandle channel, IoHandle socket) {
    expected.put(channel, socket);
  }

  /** How long it has waited since the last call. */
  long takeWaitedNanos() {
    long waited = waitedNanos;
    waitedNanos = 0;
    return waited;
  }

  @Override
  public int run(IoHandlerContext context) {
    this.context = context;
    long startNanos = System.nanoTime();
    int events = handler.run(this);
    waitedNanos += System.nanoTime() - startNanos;
    return events;
  }

  @Override
  public boolean shouldReportActiveIoTime() {
    return true;
  }

  @Override
  public void reportActiveIoTime(long activeNanos) {
    waitedNanos -= activeNanos;
  }

  @Override
  public boolean canBlock() {
    return context().canBlock();
  }

  @Override
  public long delayNanos(long currentTimeNanos) {
    return context().delayNanos(currentTimeNanos);
  }

  @Override
  public long deadlineNanos() {
    return context().deadlineNanos();
  }

  @Override
  public void initialize() {
    handler.initialize();
  }

  @Override
  public void prepareToDestroy() {
    handler.prepareToDestroy();
  }

  @Override
  public void destroy() {
    handler.destroy();
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    var socket = expected.remove(handle);
    var registration = handler.register(socket == null ? handle : socket);
    return socket instanceof ClientSocket client ? client.registeredAs(registration) : registration;
  }

  @Override
  public void wakeup() {
    handler.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return handler.isCompatible(handleType);
  }

  private IoHandlerContext context() {
    return Invariant.present(context, "the context of a run");
  }
}
