package com.tidewell.tideq.transport.tls;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.simkit.SimProcess;
import com.tidewell.tideq.simkit.Simulation;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NewcomersTest {
  private static final long KEY_EXCHANGE_MICROS = 250;

  private final Simulation simulation = new Simulation(1);
  private final SimProcess process = new SimProcess(simulation);
  private final Loop loop = process.newLoop();
  private final SimProcess idleCore = new SimProcess(simulation);
  private final Newcomers newcomers = new Newcomers(loop, idleCore.newLoop()::inBackground);
  private final List<Channel> served = new ArrayList<>();
  private int keyExchanges;

  NewcomersTest() {
    // Unless a test says otherwise the node has no idle core, so the loop does all the work.
    process.setLoad(1);
  }

  @Test
  void theCrowdOfAHiccupIsServedInOrderEvenByABusyLoop() {
    workInEveryTurn(4);
    var crowd = dial(250);

    simulation.runFor(1_400);

    assertThat(served).isEqualTo(crowd);
  }

  @Test
  void anIdleCoreWorksOutWhatABusyLoopBegins() {
    process.setLoad(0.4);
    workInEveryTurn(8);
    dial(1_000);

    simulation.runFor(400);

    assertThat(keyExchanges).isEqualTo(1_000);
  }

  @Test
  void fewAreBegunWhileTheHelpersGetNoCore() {
    process.setLoad(0.4);
    idleCore.setSpareTime(false);
    var crowd = dial(1_000);

    simulation.runFor(1_000);
    assertThat(served).hasSizeLessThanOrEqualTo(2 * Newcomers.BEGUN_WITH_HELP);

    idleCore.setSpareTime(true);
    simulation.runFor(400);
    assertThat(served).isEqualTo(crowd);
  }

  @Test
  void aFullNodeUsesNoHelper() {
    idleCore.setSpareTime(false);
    dial(100);

    simulation.runFor(100);

    assertThat(keyExchanges).isEqualTo(100);
  }

  @Test
  void aCrowdHasAllOfAnIdleLoopInTheOrderOfItsArrival() {
    var crowd = dial(1_000);

    simulation.runUntil(() -> !served.isEmpty());
    assertThat(served).hasSizeLessThan(100);
    assertThat(crowd.getLast().config().isAutoRead()).isFalse();

    simulation.runFor(320);
    assertThat(served).isEqualTo(crowd);
    assertThat(keyExchanges).isEqualTo(1_000);
  }

  @Test
  void aBusyLoopBeginsNoMoreThanItSoonFinishes() {
    dial(5_000);
    workInEveryTurn(4);

    simulation.runFor(1_000);

    assertThat(keyExchanges).isPositive();
    assertThat(served.size() - keyExchanges).isLessThanOrEqualTo(2 * Newcomers.BEGUN_PER_TURN);
  }

  @Test
  void oneHostsCrowdKeepsNoOtherHostOut() {
    dial(1_000);
    var other =
        new EmbeddedChannel() {
          @Override
          protected SocketAddress remoteAddress0() {
            return new InetSocketAddress(InetAddress.ofLiteral("127.0.0.2"), 1);
          }
        };
    loop.execute(() -> newcomers.add(other, () -> serve(other)));
    dial(1_000);
    workInEveryTurn(1);

    simulation.runFor(100);

    assertThat(served.subList(0, Newcomers.BEGUN_PER_TURN)).contains(other);
  }

  /** An SDK's client has a quota of 35 retries under way, and more connections than that. */
  @Test
  void nobodyIsTurnedAwayWhoCanBeServedInTime() {
    workInEveryTurn(1);
    var crowd = dial(2_500);

    simulation.runFor(Newcomers.MAX_WAIT_MILLIS);

    assertThat(crowd.stream().filter(each -> !each.isOpen()).count()).isZero();
    assertThat(served).hasSameSizeAs(crowd);
  }

  @Test
  void clientsThatHaveGoneCostNoHandshake() {
    var crowd = dial(10);
    var _ = crowd.getFirst().close();

    simulation.runFor(10);

    assertThat(served).isEqualTo(crowd.subList(1, 10));
  }

  @Test
  void aResetInTheLineEndsItsConnectionWithoutAWord() {
    var waiting = (EmbeddedChannel) dial(1_000).getLast();
    simulation.runUntil(() -> !served.isEmpty());

    waiting.pipeline().fireExceptionCaught(new IOException("Connection reset by peer"));

    // It throws what has reached the end of the pipeline, where a real channel logs a warning.
    waiting.checkException();
    assertThat(waiting.isOpen()).isFalse();
  }

  @Test
  void behindALongLineTheNewestGoFirstAndTheOldestAreTurnedAway() {
    var early = dial(5_000);
    workInEveryTurn(1);
    simulation.runFor(2 * HandshakeLine.IN_ORDER_MILLIS);

    var late = dial(10);
    simulation.runFor(200);
    assertThat(served).containsAll(late);

    simulation.runFor(Newcomers.MAX_WAIT_MILLIS - 2 * HandshakeLine.IN_ORDER_MILLIS - 300);
    assertThat(early).allMatch(Channel::isOpen);
    var last = dial(1_000);

    simulation.runFor(200);
    assertThat(early).anyMatch(each -> !each.isOpen());
    assertThat(early).filteredOn(Channel::isOpen).isSubsetOf(served);

    simulation.runFor(2_000);
    assertThat(served).containsAll(last).allMatch(Channel::isOpen);
  }

  private void workInEveryTurn(long millis) {
    loop.schedule(
        0,
        () -> {
          process.spend(1_000 * millis);
          workInEveryTurn(millis);
        });
  }

  private void serve(Channel channel) {
    served.add(channel);
    process.spend(KEY_EXCHANGE_MICROS / 10);
    var worker = loop.load() < 1 ? idleCore : process;
    newcomers.workOut(() -> {
      worker.spend(KEY_EXCHANGE_MICROS);
      keyExchanges++;
    });
  }

  @CanIgnoreReturnValue
  private List<Channel> dial(int count) {
    var channels = Stream.<Channel>generate(EmbeddedChannel::new).limit(count).toList();
    loop.execute(() -> channels.forEach(each -> newcomers.add(each, () -> serve(each))));
    return channels;
  }
}
