package com.tidewell.tideq.simkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.Peers;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What simulated links and processors can carry. Node 1 sends to node 2. */
class CapacityTest {
  private static final int PORT = 1;
  private static final Encodable KILOBYTE = out -> out.bytes(Bytes.wrap(new byte[998]));

  private final Simulation simulation = new Simulation(1);
  private final SimNetwork network = new SimNetwork(simulation);
  private final SimProcess sender = new SimProcess(simulation);
  private final SimProcess receiver = new SimProcess(simulation);
  private final Loop loop = sender.newLoop();
  private final Peers peers = network.join(1, sender, new TrustingGreeter()).peers(loop);
  private final List<Long> arrivalMillis = new ArrayList<>();

  CapacityTest() {
    network
        .join(2, receiver, new TrustingGreeter())
        .peers(receiver.newLoop())
        .listen(PORT, (_, _) -> arrivalMillis.add(simulation.nowMillis()));
  }

  /** A kilobyte takes 10 ms. */
  private void narrow() {
    network.setCapacity(1, 2, new SimLink.Capacity(100_000, 5_000, 20_000));
  }

  private void sendOneAMillisecond(int count) {
    for (int i = 0; i < count; i++) {
      loop.execute(() -> peers.send(2, PORT, KILOBYTE));
      simulation.runFor(1);
    }
  }

  @Test
  void linkCarriesItsRateAndIsCongestedWhileMuchWaits() {
    narrow();

    sendOneAMillisecond(10);
    assertThat(peers.isCongested(2)).isTrue();
    simulation.runFor(50);
    assertThat(peers.isCongested(2)).isFalse();
    simulation.runFor(50);

    assertThat(arrivalMillis).containsExactly(10L, 20L, 30L, 40L, 50L, 60L, 70L, 80L, 90L, 100L);
  }

  @Test
  void pausedPeerFillsItsLinkWhichThenLosesBatches() {
    narrow();
    receiver.pause();

    sendOneAMillisecond(100);
    simulation.runFor(1_000);
    assertThat(peers.isCongested(2)).isTrue();
    receiver.resume();
    simulation.runFor(1_000);

    assertThat(arrivalMillis).hasSize(21);
  }

  @Test
  void urgentMessagePassesTheQueue() {
    narrow();
    sendOneAMillisecond(5);

    loop.execute(() -> peers.sendUrgent(2, PORT, KILOBYTE));
    simulation.runFor(1);

    assertThat(arrivalMillis).containsExactly(5L);
  }

  @Test
  void whatWaitsDiesWithItsSender() {
    narrow();
    sendOneAMillisecond(15);

    sender.kill();
    simulation.runFor(1_000);

    assertThat(arrivalMillis).hasSize(1);
  }

  @Test
  void loopsShareOneCoreAndOutputWaitsForItsTurnsWork() {
    sender.newLoop().execute(() -> sender.processor().charge(20_000_000));
    simulation.runFor(1);

    loop.execute(() -> {
      sender.processor().charge(30_000_000);
      peers.send(2, PORT, KILOBYTE);
    });
    simulation.runFor(100);

    assertThat(arrivalMillis).containsExactly(50L);
    assertThat(loop.cpuMillis()).isEqualTo(50);
  }

  @Test
  void trafficCostsByTheBatchTheMessageAndTheByte() {
    sender.processor().setPrices(new SimProcessor.Prices(100_000_000, 1_000_000, 2_000));

    loop.execute(() -> {
      for (int i = 0; i < 10; i++) peers.send(2, PORT, KILOBYTE);
    });
    simulation.runFor(1_000);

    assertThat(loop.cpuMillis()).isEqualTo(100 + 10 + 20);
  }

  @Test
  void receiverThatIsOfferedTwiceItsCeilingFallsBehindAtFullLoad() {
    var receiving = receiver.newLoop();
    receiver.processor().setPrices(new SimProcessor.Prices(0, 2_000_000, 0));

    sendOneAMillisecond(1_000);

    assertThat(receiving.load()).isGreaterThan(0.9);
    assertThat(receiver.freeAtMicros()).isGreaterThan(simulation.nowMicros());
    simulation.runFor(2_000);
    assertThat(receiving.cpuMillis()).isEqualTo(2_000);
  }
}
