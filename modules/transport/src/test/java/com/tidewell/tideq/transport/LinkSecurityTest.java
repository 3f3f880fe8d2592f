package com.tidewell.tideq.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.InetAddresses;
import com.google.common.util.concurrent.Uninterruptibles;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.transport.LinkSecurity.End;
import com.tidewell.tideq.transport.tls.Authority;
import com.tidewell.tideq.transport.tls.PeerTls;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class LinkSecurityTest {
  private static final Hello HELLO =
      new Hello(Hello.Protocols.OF_BUILD, 1, 2, 0, Bytes.EMPTY, LinkKind.BULK);

  @TempDir private Path dir;

  private final TestNetwork network = new TestNetwork();
  private Authority authority;

  @BeforeEach
  void foundCluster() throws IOException {
    authority = Authority.create();
  }

  @AfterEach
  void stop() {
    network.close();
  }

  @Test
  void nodesWithTheirOwnCertificatesHearEachOther() throws Exception {
    var one = network.start(1, certified(authority, 1));
    var two = network.start(2, certified(authority, 2));
    var large = new byte[3 << 20];
    new SplittableRandom(1).nextBytes(large);
    one.assertReaches(two);
    two.assertReaches(one);

    one.send(2, Bytes.wrap(large));

    var next = two.received.take();
    while (next.length() < large.length) next = two.received.take();
    assertThat(next).isEqualTo(Bytes.wrap(large));
  }

  @Test
  void framesKeepTheirOrderWhileAnEncryptedSocketFillsAndEmpties() throws Exception {
    var one = network.start(1, certified(authority, 1));
    var two = network.start(2, certified(authority, 2));
    var random = new SplittableRandom(1);
    one.send(2, Bytes.EMPTY);
    two.received.take();

    for (int round = 0; round < 3; round++) {
      var stall = new CountDownLatch(1);
      two.loops.getFirst().execute(() -> Uninterruptibles.awaitUninterruptibly(stall));
      var sent = new ArrayDeque<Bytes>();
      while (one.findsRoomFor(2, Duration.ofMillis(20))) {
        var message = new byte[random.nextInt(1 << random.nextInt(19))];
        random.nextBytes(message);
        sent.add(Bytes.wrap(message));
        one.send(2, sent.getLast());
      }
      stall.countDown();

      for (var message : sent) assertThat(two.received.take()).isEqualTo(message);
    }
    assertThat(one.lost).isEmpty();
  }

  @Test
  void anIdleEncryptedLinkClosesWithoutAlarm() throws Exception {
    network.idleMillis = 40;
    var one = network.start(1, certified(authority, 1));
    var two = network.start(2, certified(authority, 2));

    one.assertReopensWithoutAlarm(two);
  }

  @Test
  void aNodeWithAnotherSecretIsRefusedOnLoopback() throws Exception {
    var stranger = network.start(1, LinkSecurity.loopbackOnly(Bytes.utf8("another cluster")));

    stranger.assertRefusedBy(network.start(2));
  }

  @Test
  void aNodeWithoutTlsIsRefusedThoughItKnowsTheSecret() throws Exception {
    network.start(1).assertRefusedBy(network.start(2, certified(authority, 2)));
  }

  @Test
  void aCertificateFromAnotherAuthorityIsRefusedAtEitherEnd() throws Exception {
    var stranger = network.start(1, certified(Authority.create(), 1));
    var two = network.start(2, certified(authority, 2));

    stranger.assertRefusedBy(two);
    two.assertRefusedBy(stranger);
  }

  @Test
  void aNodeCannotDialWithAnotherNodesCertificate() throws Exception {
    var two = network.start(2, certified(authority, 2));

    network.start(1, certified(authority, 3)).assertRefusedBy(two);

    network.start(3, certified(authority, 3)).assertReaches(two);
  }

  @Test
  void nothingIsSentToANodeThatAnswersWithAnotherNodesCertificate() throws Exception {
    var one = network.start(1, certified(authority, 1));
    var miscopied = network.start(2, certified(authority, 3));

    while (miscopied.greetedBy.size() < 2) {
      one.send(2, Bytes.utf8("for node 2 only"));
      assertThat(miscopied.received.poll(100, TimeUnit.MILLISECONDS)).isNull();
    }

    assertThat(one.greetedBy).isEmpty();
  }

  @Test
  void aNodeAtAnotherNodesAddressDoesNotTakeItsMessages() throws Exception {
    var one = network.start(1);
    var three = network.start(3);
    network.addresses.put(2, three.address);

    one.send(2, Bytes.utf8("for node 2 only"));

    assertThat(three.received.poll(300, TimeUnit.MILLISECONDS)).isNull();
    assertThat(three.greetedBy).isEmpty();
  }

  @Test
  void aConnectionThatSaysNothingGetsAChallengeAndIsClosed() throws Exception {
    var address = network.start(1).address;

    try (var silent = new Socket(address.getAddress(), address.getPort())) {
      assertThat(silent.getInputStream().readAllBytes()).hasSize(8 + LinkSecurity.CHALLENGE_BYTES);
    }
  }

  @Test
  void aHelloIsGoodForOneChallengeAndOneEndOnly() {
    var security = LinkSecurity.loopbackOnly(TestNetwork.SECRET);
    var channel = new EmbeddedChannel();
    var challenge = LinkSecurity.newChallenge(1);
    var signed = security.sign(End.DIALLER, challenge, HELLO);

    assertThat(security.verify(channel, End.DIALLER, challenge, signed)).isEqualTo(HELLO);
    assertThatThrownBy(
            () -> security.verify(channel, End.DIALLER, LinkSecurity.newChallenge(1), signed))
        .hasMessageContaining("secret");
    assertThatThrownBy(() -> security.verify(channel, End.LISTENER, challenge, signed))
        .hasMessageContaining("secret");
  }

  @Test
  void beyondLoopbackALinkIsEncryptedOrNotMade() throws IOException {
    // An address reserved for examples. Nothing is dialled.
    var faraway = new InetSocketAddress(InetAddresses.forString("192.0.2.7"), 10_324);
    var security = LinkSecurity.withTls(TestNetwork.SECRET, tls(authority, 1), false);
    var far = new EmbeddedChannel();
    var near = new EmbeddedChannel();

    security.protect(far, End.LISTENER, faraway);
    security.protect(
        near, End.LISTENER, new InetSocketAddress(InetAddress.getLoopbackAddress(), 10_324));

    assertThat(far.pipeline().get(SslHandler.class).engine().getNeedClientAuth()).isTrue();
    assertThat(near.pipeline().get(SslHandler.class)).isNull();
    assertThat(LinkSecurity.loopbackOnly(TestNetwork.SECRET).allows(faraway)).isFalse();
  }

  private LinkSecurity certified(Authority issuer, int node) throws IOException {
    return LinkSecurity.withTls(TestNetwork.SECRET, tls(issuer, node), true);
  }

  private PeerTls tls(Authority issuer, int node) throws IOException {
    var own = Files.createTempDirectory(dir, "node");
    var identity = issuer.issue(node, List.of("localhost"));
    return new PeerTls(
        Files.writeString(own.resolve("ca.pem"), authority.identity().certificate()),
        Files.writeString(own.resolve("node.pem"), identity.certificate()),
        Files.writeString(own.resolve("key.pem"), identity.key()));
  }
}
