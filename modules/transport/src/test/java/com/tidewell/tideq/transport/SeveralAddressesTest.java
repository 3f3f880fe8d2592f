package com.tidewell.tideq.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each node's name gives wrong addresses before the right one. */
@Timeout(60)
class SeveralAddressesTest {
  private final TestNetwork network = new TestNetwork();

  @AfterEach
  void stop() {
    network.close();
  }

  @Test
  void nodesLinkPastAnAddressThatRefusesAndNeitherIsTakenForDead() throws Exception {
    var one = network.start(1);
    var two = network.start(2);
    putFirst(closedPort());

    one.assertReaches(two);
    two.assertReaches(one);

    assertThat(one.lost).isEmpty();
    assertThat(two.lost).isEmpty();
  }

  @Test
  void nodesLinkPastASilentAddressAndThatOfAnotherNode() throws Exception {
    var one = network.start(1);
    var two = network.start(2);
    var three = network.start(3);
    try (var silent = listener()) {
      putFirst((InetSocketAddress) silent.getLocalSocketAddress(), three.address);

      one.assertReaches(two);
      two.assertReaches(one);
    }
    assertThat(three.received).isEmpty();
  }

  @Test
  void nodeIsTakenForDeadOnceAllItsAddressesRefuse() throws Exception {
    var one = network.start(1);
    network.addresses.put(2, closedPort());
    putFirst(closedPort());

    while (one.lost.isEmpty()) {
      one.send(2, TestNetwork.SECRET);
      Thread.sleep(20);
    }

    assertThat(one.lost).containsOnly(2);
  }

  @Test
  void copyGetsNoLinkThoughTheOriginalHasSeveralAddresses() throws Exception {
    network.start(1);
    var two = network.start(2);
    var copy = network.startCopyOf(1);
    network.decoys.put(1, List.of(closedPort()));

    copy.assertRefusedBy(two);
  }

  private void putFirst(InetSocketAddress... wrong) {
    network.decoys.put(1, List.of(wrong));
    network.decoys.put(2, List.of(wrong));
  }

  private static InetSocketAddress closedPort() throws IOException {
    try (var socket = listener()) {
      return (InetSocketAddress) socket.getLocalSocketAddress();
    }
  }

  private static ServerSocket listener() throws IOException {
    return new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  }
}
