package com.tidewell.tideq.transport.tls;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.transport.Acceptor;
import com.tidewell.tideq.transport.ConnectionLimit;
import com.tidewell.tideq.transport.LoopGroup;
import com.tidewell.tideq.transport.TestLoops;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.interfaces.ECPrivateKey;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.bouncycastle.asn1.sec.SECObjectIdentifiers;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ClientTlsTest {
  private static final String CHECK = "GET /health/ready?spare=slow HTTP/1.";

  @TempDir private Path dir;

  private final LoopGroup group = TestLoops.onOwnThreads(2, Throwable::printStackTrace);
  private final ExecutorService handshakes = Executors.newSingleThreadExecutor();
  private Authority authority;
  private Identity first;
  private ClientTls tls;
  private int port;

  @BeforeEach
  void serveEchoes() throws IOException {
    authority = Authority.create();
    first = authority.issue(1, List.of("localhost"));
    install(first);
    tls = new ClientTls(certificateFile(), keyFile());
    var listener =
        Acceptor.listen(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            group,
            new ConnectionLimit(1_000),
            (channel, _) -> {
              tls.secure(channel, handshakes);
              channel.pipeline().addLast(new Echo());
            });
    port = ((InetSocketAddress) listener.localAddress()).getPort();
  }

  @AfterEach
  void stop() {
    group.close();
    handshakes.shutdownNow();
  }

  @Test
  void aRenewedCertificateServesNewConnectionsWhileOldOnesGoOn() throws Exception {
    try (var old = connect()) {
      var renewed = authority.issue(1, List.of("localhost"));
      install(renewed);

      tls.refresh();

      assertShows(renewed);
      old.getOutputStream().write(7);
      assertThat(old.getInputStream().read()).isEqualTo(7);
    }
  }

  @Test
  void aConnectionThatMovesBetweenLoopsLosesNoByte() throws Exception {
    var threads = ConcurrentHashMap.<Thread>newKeySet();
    var mover =
        new Acceptor.Server() {
          @Override
          public void serve(Channel channel, int index) {
            threads.add(Thread.currentThread());
            channel.config().setAutoRead(true);
            Runnable move =
                () -> {
                  channel.config().setAutoRead(false);
                  TestLoops.moveClient(group, channel, index, 1 - index, this);
                };
            if (channel.isOpen()) group.loops().get(index).schedule(1, move);
          }
        };
    var listener =
        Acceptor.listen(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            group,
            new ConnectionLimit(1_000),
            (channel, index) -> {
              tls.secure(channel, handshakes);
              channel.pipeline().addLast(new Echo());
              channel
                  .pipeline()
                  .get(SslHandler.class)
                  .handshakeFuture()
                  .addListener(_ -> mover.serve(channel, index));
            });
    port = ((InetSocketAddress) listener.localAddress()).getPort();

    try (var socket = connect()) {
      for (int i = 0; i < 20_000 || threads.size() < 2; i++) {
        socket.getOutputStream().write(i);
        assertThat(socket.getInputStream().read()).isEqualTo(i & 0xFF);
      }
    }
  }

  @Test
  void handshakesWaitForTheirOwnThreadWhileTheLoopServes() throws Exception {
    try (var old = connect()) {
      var busy = handshakes.submit(() -> new CompletableFuture<>().get());
      var newcomer = new FutureTask<>(this::connect);
      Thread.startVirtualThread(newcomer);

      assertThat(newcomer).failsWithin(Duration.ofMillis(500));
      old.getOutputStream().write(7);
      assertThat(old.getInputStream().read()).isEqualTo(7);

      busy.cancel(true);
      newcomer.get().close();
    }
  }

  @Test
  void aRenewalThatIsHalfDoneChangesNothing() throws Exception {
    var renewed = authority.issue(1, List.of("localhost"));
    for (var halfDone :
        List.of(
            new Identity(renewed.certificate(), first.key()),
            new Identity(renewed.certificate(), renewed.key().substring(0, 90)),
            new Identity(renewed.certificate(), renewed.key().replaceFirst("\n.{9}", "\n")),
            new Identity("", renewed.key()))) {
      install(halfDone);
      tls.refresh();
      assertShows(first);
    }
    Files.delete(keyFile());
    tls.refresh();
    assertShows(first);

    install(renewed);
    tls.refresh();

    assertShows(renewed);
  }

  @Test
  void aKeyInTheOlderFormatIsTakenFromOneFileWithItsCertificate() throws Exception {
    var renewed = authority.issue(1, List.of("localhost"));
    var key = (ECPrivateKey) renewed.privateKey();
    var older =
        new org.bouncycastle.asn1.sec.ECPrivateKey(256, key.getS(), SECObjectIdentifiers.secp256r1);
    var both =
        (Pem.write("EC PRIVATE KEY", older.getEncoded()) + renewed.certificate())
            .replace("\n", "\r\n");
    install(new Identity(both, both));

    tls.refresh();

    assertShows(renewed);
  }

  @Test
  void aNodeDoesNotStartWithAnotherCertificatesKey() throws Exception {
    install(new Identity(first.certificate(), authority.identity().key()));

    assertThatThrownBy(() -> new ClientTls(certificateFile(), keyFile()))
        .hasMessageContainingAll(keyFile().toString(), "does not belong");
  }

  @Test
  void plainHttpIsToldToUseHttpsAndReachesNothing() throws IOException {
    try (var plain = new Socket(InetAddress.getLoopbackAddress(), port)) {
      plain.getOutputStream().write("GET /health/ready HTTP/1.1\r\n\r\n".getBytes(UTF_8));

      assertThat(new String(plain.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 400")
          .contains("https://")
          .doesNotContain("GET");
    }
  }

  @Test
  void aBalancersCheckNeedsNoTlsAndTakesNothingAlong() throws IOException {
    try (var plain = new Socket(InetAddress.getLoopbackAddress(), port)) {
      plain.getOutputStream().write((CHECK + "1\r\n\r\nPOST / HTTP/1.1\r\n").getBytes(UTF_8));
      assertEchoesCheck(plain);

      plain.getOutputStream().write("POST / HTTP/1.1\r\n\r\n".getBytes(UTF_8));
      plain.shutdownOutput();
      assertThat(plain.getInputStream().readAllBytes()).isEmpty();
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aBalancersCheckPassesTheHandshakesThatWait() throws Exception {
    // The first handshake of a process is slow to begin.
    connect().close();
    var loop = group.loops().getFirst();
    var spareTime = new CompletableFuture<Boolean>();
    InvocationHandler withheld =
        (_, method, arguments) ->
            method.getName().equals("inSpareTime")
                ? spareTime.thenRunAsync((Runnable) arguments[0], loop)
                : method.invoke(loop, arguments);
    var newcomers = new Newcomers(Reflection.newProxy(Loop.class, withheld), handshakes);
    Acceptor.Server inLine =
        (channel, _) ->
            newcomers.add(
                channel,
                () -> {
                  tls.secure(channel, handshakes);
                  channel.pipeline().addLast(new Echo());
                  channel.config().setAutoRead(true);
                });
    var listener =
        Acceptor.listen(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            group,
            new ConnectionLimit(1_000),
            (channel, index) -> {
              channel.config().setAutoRead(false);
              if (index == 0) inLine.serve(channel, 0);
              else TestLoops.moveClient(group, channel, index, 0, inLine);
            });
    port = ((InetSocketAddress) listener.localAddress()).getPort();
    var newcomer = new FutureTask<>(this::connect);
    Thread.startVirtualThread(newcomer);
    assertThat(newcomer).failsWithin(Duration.ofMillis(500));

    try (var plain = new Socket(InetAddress.getLoopbackAddress(), port)) {
      plain.getOutputStream().write((CHECK + "0\r\n\r\n").getBytes(UTF_8));
      assertEchoesCheck(plain);
    }

    assertThat(newcomer).isNotDone();
    spareTime.complete(true);
    newcomer.get().close();
  }

  private static void assertEchoesCheck(Socket plain) throws IOException {
    String request = CHECK + "0\r\n\r\n";
    assertThat(plain.getInputStream().readNBytes(request.length())).asString().isEqualTo(request);
  }

  private void assertShows(Identity expected) throws Exception {
    try (var socket = connect()) {
      assertThat(socket.getSession().getPeerCertificates()[0])
          .isEqualTo(expected.chain().getFirst());
    }
  }

  /** Uses the JDK's TLS, with a new context so that no session is resumed. */
  private SSLSocket connect() throws GeneralSecurityException, IOException {
    var store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    store.setCertificateEntry("cluster", authority.identity().chain().getFirst());
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(store);
    var context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    var socket =
        (SSLSocket) context.getSocketFactory().createSocket(InetAddress.getLoopbackAddress(), port);
    socket.startHandshake();
    return socket;
  }

  private void install(Identity identity) throws IOException {
    Files.writeString(certificateFile(), identity.certificate());
    Files.writeString(keyFile(), identity.key());
  }

  private Path certificateFile() {
    return dir.resolve("certificate.pem");
  }

  private Path keyFile() {
    return dir.resolve("key.pem");
  }

  private static final class Echo extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      var _ = context.writeAndFlush(message);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      var _ = context.close();
    }
  }
}
