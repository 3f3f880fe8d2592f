package com.tidewell.tideq.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.disk.Disk;
import com.tidewell.tideq.simkit.SimDisk;
import com.tidewell.tideq.simkit.SimProcess;
import com.tidewell.tideq.simkit.Simulation;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FounderAddressesTest {
  private static final Map<Integer, String> FIRST = Map.of(1, "a:1", 2, "proxy:2");
  private static final Map<Integer, String> EDITED = Map.of(1, "new:1", 2, "proxy:2");

  private final Simulation simulation = new Simulation(1);
  private final SimDisk device = new SimDisk(simulation);
  private final Disk disk = device.mount(new SimProcess(simulation));

  @Test
  void anEditBetweenTwoStartsShowsForThatFounderAlone() {
    assertThat(changedAtAStartWith(FIRST)).isEmpty();
    assertThat(changedAtAStartWith(FIRST)).isEmpty();

    assertThat(changedAtAStartWith(EDITED)).containsExactly(1);
    assertThat(changedAtAStartWith(EDITED)).containsExactly(1);
  }

  /** A copy may be given the address that the original's founder has left. */
  @Test
  void aFounderThatMovedDuringARunStaysChangedAtItsFirstAddress() {
    var running = new FounderAddresses(disk, FIRST);

    running.follow(EDITED);

    assertThat(running.hasChanged(1)).isTrue();
    assertThat(changedAtAStartWith(FIRST)).containsExactly(1);
  }

  @Test
  void aDamagedFileCutsNoNodeOffFromItsProxies() {
    assertThat(changedAtAStartWith(FIRST)).isEmpty();

    device.flipBit("founders", 3);

    assertThat(changedAtAStartWith(FIRST)).isEmpty();
  }

  private List<Integer> changedAtAStartWith(Map<Integer, String> addresses) {
    return Stream.of(1, 2).filter(new FounderAddresses(disk, addresses)::hasChanged).toList();
  }
}
