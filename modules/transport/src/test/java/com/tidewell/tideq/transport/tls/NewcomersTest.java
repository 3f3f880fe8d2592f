package com.tidewell.tideq.transport.tls;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.simkit.SimProcess;
import com.tidewell.tideq.simkit.Simulation;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NewcomersTest {
  private final Simulation simulation = new Simulation(1);
  private final Loop loop = new SimProcess(simulation).newLoop();
  private boolean backedUp;
  private final Newcomers newcomers = new Newcomers(loop, () -> backedUp);
  private final List<Channel> served = new ArrayList<>();

  @Test
  void aCrowdIsLetInOverSeveralTurnsInTheOrderOfItsArrival() {
    var crowd = dial(3 * Newcomers.PER_TURN);

    simulation.runUntil(() -> !served.isEmpty());
    assertThat(served).hasSize(Newcomers.PER_TURN);
    assertThat(crowd.getLast().config().isAutoRead()).isFalse();

    simulation.runFor(10);
    assertThat(served).isEqualTo(crowd);
  }

  @Test
  void thoseWhoCannotBeginInTimeAreTurnedAwayAndLaterOnesAreServed() {
    backedUp = true;
    var early = dial(10);
    simulation.runFor(Newcomers.MAX_WAIT_MILLIS - 100);
    assertThat(early).allMatch(Channel::isOpen);
    var late = dial(10);

    simulation.runFor(200);
    assertThat(early).noneMatch(Channel::isOpen);
    backedUp = false;
    simulation.runFor(10);

    assertThat(served).isEqualTo(late);
  }

  private List<Channel> dial(int count) {
    var channels = Stream.<Channel>generate(EmbeddedChannel::new).limit(count).toList();
    loop.execute(() -> channels.forEach(each -> newcomers.add(each, () -> served.add(each))));
    return channels;
  }
}
