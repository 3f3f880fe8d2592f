package com.tidewell.tideq.acceptance;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Real nodes on hosts that differ from a developer's: in processor, names and temporary files. */
@Timeout(300)
class HostsTest {
  private static final String WITHOUT_EPOLL = "-Dio.netty.transport.noNative=true";
  private static final String WITHOUT_OPENSSL = "-Dio.netty.handler.ssl.noOpenSsl=true";

  @TempDir private Path dir;

  @ParameterizedTest
  @ValueSource(strings = {WITHOUT_EPOLL, WITHOUT_EPOLL + " " + WITHOUT_OPENSSL})
  void nodesWithoutNativeSocketsServeOverTlsAndOutliveAKill(String options) throws Exception {
    try (var cluster = new PlacedCluster(dir, "n1.test", "n2.test", "n3.test")) {
      Files.writeString(cluster.hostsFile(), "127.0.0.1 n1.test n2.test n3.test\n");
      for (int id = 1; id <= 3; id++) start(cluster, id, "127.0.0.1", options);
      cluster.awaitReady(1, 2, 3);
      var tenant = cluster.newTenant();
      var body = "x".repeat(100_000);
      cluster.run(tenant, "send", "orders", body).succeeds();

      cluster.kill(1);

      assertThat(cluster.run(tenant, "receive", "orders").succeeds()).contains(body);
      assertThat(cluster.log(2)).contains("the JDK's sockets");
    }
  }

  @Test
  void nodeWithoutNativeSocketsServesInPlainText() throws Exception {
    try (var cluster = DevCluster.start(1, "--shards", "1")) {
      cluster.stop(1);
      var builder =
          new ProcessBuilder(
              DevCluster.LAUNCHER.toString(), "node", "--dir", cluster.nodeDir(1).toString());
      builder.environment().put("TIDEQ_JAVA_OPTS", WITHOUT_EPOLL);
      var node = builder.redirectOutput(dir.resolve("log").toFile()).start();
      try (var sqs = cluster.sdk(1).build()) {
        cluster.awaitReady(1);
        var url = sqs.createQueue(queue -> queue.queueName("orders")).queueUrl();
        sqs.sendMessage(message -> message.queueUrl(url).messageBody("order 1"));

        assertThat(sqs.receiveMessage(call -> call.queueUrl(url)).messages())
            .singleElement()
            .matches(message -> message.body().equals("order 1"));
      } finally {
        node.destroyForcibly().onExit().join();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"x86_64, 62", "aarch64, 183"})
  void everyNativeLibraryIsBuiltForBothProcessors(String processor, short elfMachine)
      throws IOException {
    var folder = DevCluster.ROOT.resolve("modules/server/target/native").resolve(processor);
    for (var library : List.of("epoll", "tcnative", "rocksdb", "lz4")) {
      try (var files = Files.newDirectoryStream(folder, "lib*" + library + "*.so")) {
        var elf = ByteBuffer.wrap(Files.readAllBytes(files.iterator().next()));
        assertThat(elf.order(ByteOrder.LITTLE_ENDIAN).getShort(18)).isEqualTo(elfMachine);
      }
    }
  }

  @Test
  void namesWithAFinalDotAndADeadFirstAddressServeNodesAndCommands() throws Exception {
    try (var cluster = new PlacedCluster(dir, "n1.test.", "n2.test.", "n3.test.")) {
      var names = " n1.test. n2.test. n3.test.\n";
      Files.writeString(cluster.hostsFile(), "127.0.0.9" + names + "127.0.0.1" + names);
      for (int id = 1; id <= 3; id++) start(cluster, id, "127.0.0.1", "");
      cluster.awaitReady(1, 2, 3);

      var tenant = cluster.newTenant();
      cluster.run(tenant, "send", "orders", "order 1").succeeds();

      assertThat(cluster.run(tenant, "receive", "orders").succeeds()).contains("order 1");
    }
  }

  /** The JVM is told to keep answers for ever, so only a node that overrides that can pass. */
  @Test
  void nodeIsFollowedToItsNamesNewAddress() throws Exception {
    var forEver = "-Dsun.net.inetaddr.ttl=-1";
    try (var cluster = new PlacedCluster(dir, "n1.test", "n2.test", "n3.test")) {
      var others = "127.0.0.1 n1.test n2.test\n";
      Files.writeString(cluster.hostsFile(), others + "127.0.0.3 n3.test\n");
      start(cluster, 1, "127.0.0.1", forEver);
      start(cluster, 2, "127.0.0.1", forEver);
      start(cluster, 3, "127.0.0.3", forEver);
      cluster.awaitReady(1, 2);
      cluster.kill(3);

      Files.writeString(cluster.hostsFile(), others + "127.0.0.1 n3.test\n");
      start(cluster, 3, "127.0.0.1", forEver);

      cluster.awaitReady(3);
      cluster.kill(1);
      assertThat(cluster.newTenant()).isNotEmpty();
    }
  }

  @Test
  void temporaryDirectoryIsNeededOnlyWithoutTheShippedLibrariesAndThenTheRemedyIsNamed()
      throws Exception {
    var unusable = "-Djava.io.tmpdir=" + Files.createFile(dir.resolve("a-file"));

    init("shipped", unusable).succeeds();
    init("unpacked", "-Djava.library.path=" + dir).succeeds();

    assertThat(init("neither", unusable + " -Djava.library.path=" + dir).fails())
        .contains("TIDEQ_JAVA_OPTS=-Djava.io.tmpdir=DIR")
        .doesNotContain("\tat ");
  }

  private Program init(String name, String options) throws IOException, InterruptedException {
    return Program.run(
        Map.of("TIDEQ_JAVA_OPTS", options),
        "",
        List.of(DevCluster.LAUNCHER, "init", "--nodes=1", "--dir", dir.resolve(name)));
  }

  private static void start(PlacedCluster cluster, int id, String address, String options)
      throws IOException {
    cluster.listenOn(id, address);
    var settings = cluster.nodeDir(id).resolve("node.yaml");
    if (!Files.readString(settings).contains("memoryMb"))
      Files.writeString(settings, "\nmemoryMb: 512\n", APPEND);
    cluster.start(
        id,
        Map.of("TIDEQ_JAVA_OPTS", options),
        List.of(DevCluster.LAUNCHER, "node", "--dir", cluster.nodeDir(id)));
  }
}
