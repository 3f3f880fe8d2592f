package com.tidewell.tideq.transport;

import com.google.common.util.concurrent.Uninterruptibles;
import com.tidewell.tideq.base.Invariant;
import io.netty.channel.Channel;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A thread that takes turns for its sockets and for the loops that it hosts: peers' input, tasks
 * and timers, a ration of clients' input, end-of-turn work, then output, and last its share of
 * background tasks. With no loops and no traffic it never wakes.
 */
final class LoopThread implements Executor {
  /** A turn goes back for new tasks only this long. */
  private static final long TASK_SLICE_NANOS = 10_000_000;

  /** Long enough that a turn's fixed cost is a small part of it. */
  private static final long CLIENT_RATION_NANOS = 4_000_000;

  /** End-of-turn work may make tasks, such as a call for a shard on this same thread. */
  private static final int ROUNDS_PER_TURN = 4;

  /** While calls wait, background tasks earn their time by the thread's idleness, in such naps. */
  private static final long BACKGROUND_NAP_NANOS = 1_000_000;

  private static final long WAIT_FOR_EVER = 0;
  private static final long DO_NOT_WAIT = -1;

  private final LoopGroup group;
  private final int index;
  private final Consumer<Throwable> onFailure;
  private final Thread thread;
  private final ManualIoEventLoop events;
  private final Linger linger;
  private final StepClock clock = new StepClock();
  private final List<MovableLoop> loops = new ArrayList<>();
  private final Background chores = Background.chores(loops);
  private final Background spareTime = Background.spareTime(loops);
  private final TaskQueue tasks = new TaskQueue();
  private final ArrayDeque<Runnable> endOfTurn = new ArrayDeque<>();
  private final ArrayDeque<Runnable> output = new ArrayDeque<>();
  private final ClientReads clientReads = new ClientReads();
  private final ClientWrites clientWrites = new ClientWrites();
  private @Nullable ClientCipher cipher;
  private LinkSocket.@Nullable Buffers linkBuffers;
  private @Nullable TimedIoHandler io;
  private long workStartNanos;

  /** When the last turn began its end-of-turn work, and how long that and its output took. */
  private long tailStartNanos;

  private long tailNanos;
  private volatile long busyNanos;
  private volatile long backgroundNanos;
  private volatile Runnable afterLinks = () -> {};

  LoopThread(LoopGroup group, int index, Consumer<Throwable> onFailure) {
    this.group = group;
    this.index = index;
    linger = group.linger();
    this.onFailure = onFailure;
    thread = new FastThreadLocalThread(() -> guard(this::takeTurns), "loop-" + index);
    thread.setDaemon(true);
    events =
        new ManualIoEventLoop(
            thread, executor -> io = new TimedIoHandler(Sockets.ioHandler().newHandler(executor))) {
          @Override
          protected boolean canBlock() {
            return !hasWork()
                && clientReads.isEmpty()
                && (!hasBackgroundWork() || areCallsWaiting());
          }
        };
  }

  void start() {
    thread.start();
  }

  /** Closes its connections, and ends it. */
  void close() {
    // Netty reports the end in the middle of a turn, whose tasks are still to run.
    var _ = events.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    Uninterruptibles.joinUninterruptibly(thread);
  }

  int index() {
    return index;
  }

  boolean isCurrent() {
    return Thread.currentThread().equals(thread);
  }

  EventLoop events() {
    return events;
  }

  StepClock clock() {
    return clock;
  }

  Linger linger() {
    return linger;
  }

  ClientReads clientReads() {
    return clientReads;
  }

  ClientWrites clientWrites() {
    return clientWrites;
  }

  LinkSocket.Buffers linkBuffers() {
    if (linkBuffers == null) linkBuffers = new LinkSocket.Buffers();
    return linkBuffers;
  }

  ClientCipher cipher() {
    if (cipher == null) cipher = new ClientCipher();
    return cipher;
  }

  /** All the time that it has neither waited nor lingered. Safe for any thread. */
  long busyNanos() {
    return busyNanos;
  }

  /** The part of {@link #busyNanos} that went to background tasks. Safe for any thread. */
  long backgroundNanos() {
    return backgroundNanos;
  }

  /** See {@link com.tidewell.tideq.base.Loop#turnMicros}. */
  long turnNanos() {
    return tailNanos + System.nanoTime() - workStartNanos;
  }

  /** Safe for any thread. */
  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    wake();
  }

  /** Ends a wait for input, but not a linger. Safe for any thread. */
  void wake() {
    if (!isCurrent()) events.wakeup();
  }

  void schedule(long delayMillis, Runnable task) {
    var _ = events.schedule(() -> guard(task), delayMillis, TimeUnit.MILLISECONDS);
  }

  void atEndOfTurn(Runnable task) {
    endOfTurn.add(task);
  }

  void afterTurn(Runnable task) {
    output.add(task);
  }

  /** Sets what each turn does once it has read its links. Safe for any thread. */
  void afterLinks(Runnable task) {
    afterLinks = task;
  }

  void takeOn(MovableLoop loop) {
    loops.add(loop);
  }

  /** Runs code that Netty has called, which would otherwise log what it throws and carry on. */
  void guard(Runnable task) {
    clock.nextStep();
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      fail(e);
    }
  }

  void fail(Throwable cause) {
    onFailure.accept(cause);
  }

  /**
   * Registers the channel here, and runs the task on this thread before anything is read. The
   * listener goes on first: added later from another thread, it could run after the first read,
   * whose bytes would then reach no handler.
   */
  void adopt(Channel channel, Runnable task) {
    var registered = new DefaultChannelPromise(channel, events);
    registered.addListener(done -> {
      if (done.isSuccess()) guard(task);
    });
    var _ = events().register(registered);
  }

  /**
   * As {@link #adopt}, but only on this thread. Its reads come after the peers', and are rationed.
   */
  void adoptClient(Channel channel, Runnable task) {
    if (channel.unsafe() instanceof EpollIoHandle handle && channel.isOpen())
      io().interpose(handle, new ClientSocket(channel, handle, this));
    adopt(channel, task);
  }

  /** As {@link #adopt}, but only on this thread. */
  void adoptLink(Channel channel, @Nullable LinkSocket socket, Runnable task) {
    if (socket != null) io().interpose((EpollIoHandle) channel.unsafe(), socket);
    adopt(channel, task);
  }

  private TimedIoHandler io() {
    return Invariant.present(io, "the handler of sockets");
  }

  /** A loop that never returns is left to the interpreter, so it does nothing but call. */
  private void takeTurns() {
    while (!events.isTerminated()) takeTurn();
  }

  private void takeTurn() {
    long startNanos = System.nanoTime();
    clock.nextStep();
    events.run(answerFirst(startNanos) ? DO_NOT_WAIT : waitNanos(), TASK_SLICE_NANOS);
    long idleNanos = io().takeWaitedNanos();
    startNanos += idleNanos;
    afterLinks.run();
    workStartNanos = startNanos;
    boolean finished = work(startNanos);
    sendOutput();
    tailNanos = System.nanoTime() - tailStartNanos;
    if (hasBackgroundWork()) finished &= workInBackground(startNanos, idleNanos);
    letLoopsGo();
    long endNanos = System.nanoTime();
    busyNanos = busyNanos() + endNanos - startNanos;
    group.reviewIfDue(endNanos);
    long restNanos =
        finished ? linger.restNanos(endNanos - startNanos, group.isForShards(index)) : 0;
    if (restNanos > 0) LockSupport.parkNanos(restNanos);
  }

  /**
   * A thread that is only for clients sends no frames, so it loses nothing by writing its answers
   * before it looks for calls. Both then wait less. Returns whether there was anything to do.
   */
  private boolean answerFirst(long startNanos) {
    if (group.isForShards(index) || !hasWork()) return false;
    runTasks(startNanos);
    sendOutput();
    return true;
  }

  private long waitNanos() {
    long dueNanos =
        hasBackgroundWork() ? MovableLoop.uptimeNanos() + BACKGROUND_NAP_NANOS : Long.MAX_VALUE;
    for (int i = 0; i < loops.size(); i++)
      dueNanos = Math.min(dueNanos, loops.get(i).timers.nextDueNanos());
    if (dueNanos == Long.MAX_VALUE) return WAIT_FOR_EVER;
    long leftNanos = dueNanos - MovableLoop.uptimeNanos();
    return leftNanos > 0 ? leftNanos : DO_NOT_WAIT;
  }

  /** Returns whether it came to an end of its tasks. */
  private boolean work(long startNanos) {
    long deadlineNanos = System.nanoTime() + TASK_SLICE_NANOS;
    for (int round = 0; round < ROUNDS_PER_TURN; round++) {
      runTasks(deadlineNanos);
      if (round == 0) {
        // After the messages from other threads, so that a long turn makes nobody look silent.
        runTimers();
        serveClients(startNanos);
        runTasks(deadlineNanos);
        tailStartNanos = System.nanoTime();
      }
      drain(endOfTurn);
      if (!hasWork()) return clientReads.isEmpty();
      if (System.nanoTime() - deadlineNanos >= 0) break;
    }
    return false;
  }

  private void runTasks(long deadlineNanos) {
    for (int i = 0; i < loops.size(); i++) loops.get(i).tasks.run(deadlineNanos, clock);
    tasks.run(deadlineNanos, clock);
  }

  /** They get at least as long as the turn has taken so far, so that peers cannot starve them. */
  private void serveClients(long turnStartNanos) {
    if (clientReads.isEmpty()) return;
    long nowNanos = System.nanoTime();
    clientReads.serve(nowNanos + Math.max(CLIENT_RATION_NANOS, nowNanos - turnStartNanos), clock);
  }

  /** Returns whether it came to an end of them. */
  private boolean workInBackground(long turnStartNanos, long idleNanos) {
    giveShare(chores, turnStartNanos, idleNanos);
    giveShare(spareTime, turnStartNanos, idleNanos);
    return !hasBackgroundWork() && !hasWork();
  }

  private void giveShare(Background background, long turnStartNanos, long idleNanos) {
    long sinceNanos = System.nanoTime();
    background.earn(sinceNanos - turnStartNanos, idleNanos, areCallsWaiting());
    while (background.hasCredit() && background.hasTasks()) {
      clock.nextStep();
      background.nextTask().run();
      // To encrypt and send what it wrote is part of its cost.
      sendOutput();
      long nowNanos = System.nanoTime();
      background.spend(nowNanos - sinceNanos);
      backgroundNanos = backgroundNanos() + nowNanos - sinceNanos;
      sinceNanos = nowNanos;
    }
  }

  private boolean areCallsWaiting() {
    for (int i = 0; i < loops.size(); i++) {
      if (loops.get(i).waitingLines > 0) return true;
    }
    return false;
  }

  private boolean hasBackgroundWork() {
    return chores.hasTasks() || spareTime.hasTasks();
  }

  private void runTimers() {
    long nowNanos = MovableLoop.uptimeNanos();
    clock.nextStep();
    for (int i = 0; i < loops.size(); i++) loops.get(i).timers.runDue(nowNanos);
  }

  private boolean hasWork() {
    for (int i = 0; i < loops.size(); i++) {
      if (!loops.get(i).tasks.isEmpty()) return true;
    }
    return !tasks.isEmpty();
  }

  private void sendOutput() {
    while (!endOfTurn.isEmpty() || !output.isEmpty() || !clientWrites.isEmpty()) {
      drain(endOfTurn);
      drain(output);
      clientWrites.flush();
    }
  }

  private void letLoopsGo() {
    for (int i = loops.size() - 1; i >= 0; i--) {
      if (!loops.get(i).isReadyToMove() || events.isShuttingDown()) continue;
      // Netty tells the handlers of a closed connection in tasks, which belong to the loop.
      events.runNonBlockingTasks(0);
      sendOutput();
      loops.remove(i).move();
    }
  }

  private void drain(ArrayDeque<Runnable> queue) {
    clock.nextStep();
    while (!queue.isEmpty()) queue.remove().run();
  }
}
