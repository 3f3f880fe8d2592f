package com.tidewell.tideq.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Loop;
import io.netty.channel.Channel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LoopGroupTest {
  private final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
  private final List<LoopGroup> groups = new ArrayList<>();

  @AfterEach
  void stop() {
    groups.forEach(LoopGroup::close);
    assertThat(failures).isEmpty();
  }

  @Test
  void aLoopsClockDoesNotFallWhenItMovesToAThreadInTheMiddleOfAStep() throws Exception {
    var group = pinned(2);
    var mover = group.loop(1);
    var before = new CompletableFuture<Long>();

    var after =
        CompletableFuture.supplyAsync(
            () -> {
              long stepMillis = group.loop(0).nowMillis();
              TestLoops.await(() -> MovableLoop.uptimeMillis() > stepMillis);
              mover.execute(() -> before.complete(mover.nowMillis()));
              var _ = before.join();
              mover.askToMove(group.loop(0).host());
              TestLoops.await(mover::isCurrent);
              return mover.nowMillis();
            },
            group.loop(0));

    assertThat(after.get()).isGreaterThanOrEqualTo(before.get());
  }

  @Test
  void anIdleNodeGathersOnOneThreadAndSpreadsOutUnderLoad() {
    var group = new LoopGroup(4, failures::add);
    groups.add(group);
    tick(group.loop(3));
    TestLoops.await(() -> group.activeThreads() == 1);

    var busy = new AtomicBoolean(true);
    group.loops().forEach(loop -> TestLoops.keepBusy(loop, busy::get));
    TestLoops.await(() -> group.activeThreads() == 4);

    busy.set(false);
    TestLoops.await(() -> group.activeThreads() == 1);
  }

  @Test
  void aLoopThatKeepsMovingRunsEachTaskOnceAndInOrderAndKeepsItsTimers() throws Exception {
    var group = pinned(2);
    var loop = group.loop(1);
    var order = new ArrayList<Integer>();
    var threads = new HashSet<Thread>();
    var timers = new AtomicInteger();

    for (int i = 0; i < 20_000; i++) {
      int number = i;
      loop.execute(() -> {
        threads.add(Thread.currentThread());
        loop.atEndOfTurn(() -> order.add(number));
        loop.schedule(number % 5, timers::incrementAndGet);
        loop.schedule(1, () -> failures.add(new AssertionError("it was cancelled"))).cancel();
      });
      if (i % 100 == 0) TestLoops.spreadOver(group, 1 + i / 100 % 2);
    }

    TestLoops.await(() -> timers.get() == 20_000);
    assertThat(CompletableFuture.supplyAsync(() -> List.copyOf(order), loop).get())
        .isEqualTo(IntStream.range(0, 20_000).boxed().toList());
    assertThat(threads).hasSize(2);
  }

  @Test
  void aLoopStaysWithItsClientsUntilTheyHaveMovedOrClosed() throws Exception {
    record Served(Channel channel, int loop) {}
    var group = pinned(2);
    var served = new LinkedBlockingQueue<Served>();
    Acceptor.Server server = (channel, loop) -> served.add(new Served(channel, loop));
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    var address =
        (InetSocketAddress)
            Acceptor.listen(anyPort, group, new ConnectionLimit(1_000), server).localAddress();
    var sockets = new ArrayList<Socket>();
    var clients = new ArrayList<Channel>();
    try {
      while (clients.size() < 2) {
        sockets.add(new Socket(address.getAddress(), address.getPort()));
        var next = served.take();
        if (next.loop == 1) clients.add(next.channel);
      }

      group.spreadOver(1, 0);
      var moved = clients.getFirst();
      assertThat(group.loop(1).keepsClient(moved.hashCode())).isFalse();
      group.loop(1).execute(() -> group.moveClient(moved, 1, server));
      assertThat(served.take()).isEqualTo(new Served(moved, 0));
      assertThat(group.activeThreads()).isEqualTo(2);

      clients.getLast().close().sync();
      TestLoops.await(() -> group.activeThreads() == 1);
    } finally {
      for (var socket : sockets) socket.close();
    }
  }

  @Test
  void outputLeavesAfterTheEndOfTurnWorkOfEveryLoopOnTheThread() throws Exception {
    var group = pinned(2);
    TestLoops.spreadOver(group, 1);
    var steps = new LinkedBlockingQueue<String>();
    CompletableFuture.runAsync(() -> {}, group.loop(1)).get();

    group
        .loop(0)
        .execute(() -> {
          group.loop(0).afterTurn(() -> steps.add("output"));
          group.loop(1).execute(() -> group.loop(1).atEndOfTurn(() -> steps.add("end of turn")));
        });

    assertThat(List.of(steps.take(), steps.take())).containsExactly("end of turn", "output");
  }

  private LoopGroup pinned(int size) {
    groups.add(TestLoops.onOwnThreads(size, failures::add));
    return groups.getLast();
  }

  private static void tick(Loop loop) {
    loop.onNextBeat(100, () -> tick(loop));
  }
}
