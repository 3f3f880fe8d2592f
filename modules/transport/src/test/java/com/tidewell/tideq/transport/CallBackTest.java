package com.tidewell.tideq.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Bytes;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A copy of node 1 has its ID and the secret, and dials node 2 where the original would. */
@Timeout(30)
class CallBackTest {
  private final TestNetwork network = new TestNetwork();

  @AfterEach
  void stop() {
    network.close();
  }

  @Test
  void copyGetsNoLinkAndLeavesThatOfTheOriginalAlone() throws Exception {
    var one = network.start(1);
    var two = network.start(2);

    network.startCopyOf(1).assertRefusedBy(two);

    one.assertReaches(two);
    two.assertReaches(one);
  }

  @Test
  void copyGetsNoLinkWhileTheOriginalIsDown() throws Exception {
    var one = network.start(1);
    var two = network.start(2);
    var copy = network.startCopyOf(1);
    one.group.close();

    copy.assertRefusedBy(two);
  }

  @Test
  void callerGetsNoLinkWhileItsAddressAcceptsAndSaysNothing() throws Exception {
    var one = network.start(1);
    var two = network.start(2);
    try (var silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      network.addresses.put(1, (InetSocketAddress) silent.getLocalSocketAddress());

      one.send(2, Bytes.utf8("purge"));

      assertThat(two.received.poll(LinkHandler.HELLO_TIMEOUT_MILLIS + 500, TimeUnit.MILLISECONDS))
          .isNull();
      assertThat(two.greetedBy).isEmpty();
    }
    network.addresses.put(1, one.address);
    one.assertReaches(two);
  }

  @Test
  void nodeThatHasMovedLinksOnceItsNewAddressIsKnown() throws Exception {
    var one = network.start(1);
    var two = network.start(2);
    one.assertReaches(two);
    var moved = network.startCopyOf(1);
    one.group.close();
    two.received.clear();

    network.addresses.put(1, moved.address);

    moved.assertReaches(two);
  }

  @Test
  void unknownNodeIsHeardOnlyUntilItsAddressTurnsOutToBeAnothers() throws Exception {
    var one = network.start(1);
    var two = network.start(2);
    var copy = network.startCopyOf(1);
    network.addresses.remove(1);
    copy.send(2, Bytes.utf8("who I am"));
    assertThat(two.received.take()).isEqualTo(Bytes.utf8("who I am"));

    network.addresses.put(1, one.address);

    for (int attempt = 0; attempt < 5; attempt++) {
      copy.send(2, Bytes.utf8("purge"));
      assertThat(two.received.poll(100, TimeUnit.MILLISECONDS)).isNull();
    }
    assertThat(two.lost).isEmpty();
  }

  @Test
  void nodesThatDialEachOtherAtOnceDoNotWaitForEachOther() throws Exception {
    var one = network.start(1);
    var two = network.start(2);

    one.send(2, Bytes.utf8("from 1"));
    two.send(1, Bytes.utf8("from 2"));

    assertThat(two.greetedBy.poll(2, TimeUnit.SECONDS)).isEqualTo(1);
    assertThat(one.greetedBy.poll(2, TimeUnit.SECONDS)).isEqualTo(2);
  }
}
