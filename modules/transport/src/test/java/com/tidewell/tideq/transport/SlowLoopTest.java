package com.tidewell.tideq.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Loop;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufAllocatorMetricProvider;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A loop that is given work by others faster than it can do it. */
@Timeout(60)
class SlowLoopTest {
  private static final Bytes MESSAGE = Bytes.wrap(new byte[64 << 10]);

  /** 128 MB: far more than the kernel and the link hold between them. */
  private static final int TOO_MANY = 2_048;

  private final TestNetwork network = new TestNetwork();

  @AfterEach
  void stop() {
    network.close();
  }

  @Test
  void itHoldsBackTheSenderOfALinkThatAnotherThreadReadsAndLosesNothing() throws Exception {
    var one = network.startWithOneLoop(1);
    var two = network.start(2, 2, 2);
    one.send(2, MESSAGE);
    two.received.take();
    var stall = new CountDownLatch(1);
    two.loops.getLast().execute(() -> Uninterruptibles.awaitUninterruptibly(stall));

    int sent = 0;
    for (; sent < TOO_MANY && one.findsRoomFor(2, Duration.ofMillis(300)); sent++) {
      one.send(2, MESSAGE);
    }
    stall.countDown();

    assertThat(sent).isLessThan(TOO_MANY);
    for (int i = 0; i < sent; i++) assertThat(two.received.take()).isEqualTo(MESSAGE);
  }

  @Test
  void linksToManySuchLoopsHoldNoMoreThanTheirBudgetAndLeaveRoomForOthers() throws Exception {
    network.unsentBytes = 12 << 20;
    var one = network.startWithOneLoop(1);
    var stall = new CountDownLatch(1);
    for (int id = 2; id <= 7; id++) {
      var slow = network.startWithOneLoop(id);
      one.assertReaches(slow);
      slow.loops.getFirst().execute(() -> Uninterruptibles.awaitUninterruptibly(stall));
    }
    var healthy = network.startWithOneLoop(8);
    long before = directBytes();

    try {
      for (int i = 0; i < TOO_MANY * 3; i++) one.send(2 + i % 6, MESSAGE);
      one.assertReaches(healthy);

      // The pool keeps some more than is in use. With no budget the links would hold 144 MB.
      assertThat(directBytes() - before).isLessThan(48 << 20);
    } finally {
      stall.countDown();
    }
    for (int id = 2; id <= 7; id++)
      assertThat(one.findsRoomFor(id, Duration.ofSeconds(20))).isTrue();
  }

  private static long directBytes() {
    return ((ByteBufAllocatorMetricProvider) ByteBufAllocator.DEFAULT).metric().usedDirectMemory();
  }

  @Test
  void itEndsItsTurnsAndRunsItsTimersThoughItsTasksNeverRunOut() throws Exception {
    var loop = network.startWithOneLoop(1).loops.getFirst();
    var turnEnded = new CompletableFuture<Boolean>();
    var timerRan = new CompletableFuture<Boolean>();
    var watch = CompletableFuture.allOf(turnEnded, timerRan).orTimeout(10, TimeUnit.SECONDS);

    loop.execute(() -> {
      loop.atEndOfTurn(() -> turnEnded.complete(true));
      loop.schedule(1, () -> timerRan.complete(true));
      keepBusy(loop, watch);
    });

    assertThat(watch).succeedsWithin(Duration.ofSeconds(30));
  }

  @Test
  void aTurnStillDoesEveryTaskThatWasWaiting() throws Exception {
    var loop = network.startWithOneLoop(1).loops.getFirst();
    var done = new AtomicInteger();
    var doneInTurn = new CompletableFuture<Integer>();

    loop.execute(() -> {
      loop.atEndOfTurn(() -> doneInTurn.complete(done.get()));
      for (int i = 0; i < 50; i++) {
        loop.execute(() -> {
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(2));
          done.incrementAndGet();
        });
      }
    });

    assertThat(doneInTurn.get()).isEqualTo(50);
  }

  private static void keepBusy(Loop loop, CompletableFuture<?> until) {
    if (!until.isDone()) loop.execute(() -> keepBusy(loop, until));
  }
}
