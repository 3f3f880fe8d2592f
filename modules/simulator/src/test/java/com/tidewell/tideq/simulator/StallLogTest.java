package com.tidewell.tideq.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import com.tidewell.tideq.simulator.clients.Probes;
import com.tidewell.tideq.simulator.world.World;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

/** A stall of a second says what it waited for. */
class StallLogTest {
  private final Logger raft = (Logger) LoggerFactory.getLogger("com.tidewell.tideq.raft");
  private final ListAppender<ILoggingEvent> events = new ListAppender<>();
  private final World world = new World(1, null);

  @BeforeEach
  void serve() {
    events.start();
    raft.setLevel(Level.WARN);
    raft.addAppender(events);
    world.found();
    world.demand("the cluster is sound", 10_000, world::isSound);
    new Probes(world).start(0);
    world.simulation.runFor(2_000);
    assertThat(lines()).isEmpty();
  }

  @AfterEach
  void stopListening() {
    raft.setLevel(null);
    raft.detachAppender(events);
  }

  private List<String> lines() {
    return events.list.stream().map(ILoggingEvent::getFormattedMessage).toList();
  }

  @Test
  void leaderNamesTheDisks() {
    world.machines().forEach(machine -> machine.disk().stall(1_000));
    world.simulation.runFor(1_000);

    assertThat(lines())
        .anyMatch(line -> line.matches(".* commits nothing.* for \\d{3} ms; node.*"));
  }

  @Test
  void candidateNamesTheVotesThatItHas() {
    world.machines().forEach(machine -> world.network.isolate(machine.id()));
    world.simulation.runFor(1_500);

    assertThat(lines()).anyMatch(line -> line.matches(".* has no leader.* only \\{\\d=TRUSTED}.*"));
  }

  @Test
  void nodeNamesItsOwnPause() {
    var process = world.machines().getFirst().boot().process();

    process.pause();
    world.simulation.runFor(1_000);
    process.resume();
    world.simulation.runFor(10);

    assertThat(lines()).anyMatch(line -> line.startsWith("A loop stood still"));
  }
}
