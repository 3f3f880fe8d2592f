package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import software.amazon.awssdk.services.sqs.SqsClient;

/**
 * A backup that an earlier release stored restores whole. Each archive holds the store of a site of
 * three nodes, with two chains. In the second a job was deleted, a queue was purged and a key was
 * revoked, and then the site was killed. Never replace a released one.
 */
@Timeout(300)
class StoredBackupTest {
  private static final int NODES = 3;

  @TempDir private Path dir;

  static List<Path> keptBackups() throws IOException {
    try (var archives =
        Files.list(DevCluster.ROOT.resolve("modules/acceptance/src/test/backups"))) {
      return archives.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("keptBackups")
  void whatAnEarlierReleaseBackedUpRestoresWhole(Path archive) throws Exception {
    Program.run("tar", "-xf", archive, "-C", dir).succeeds();
    var notes = new Properties();
    try (var in = Files.newInputStream(dir.resolve("answers.properties"))) {
      notes.load(in);
    }
    assertThat(backup("verify")).contains("is whole");

    try (var site = restore();
        var sqs = site.sdk(1, notes.getProperty("id"), notes.getProperty("secret")).build();
        var revoked =
            site.sdk(1, notes.getProperty("revoked.id"), notes.getProperty("revoked.secret"))
                .build()) {
      assertThat(drain(sqs, "jobs")).containsExactlyElementsOf(numbered("job", 20));
      assertThat(drain(sqs, "orders.fifo")).containsExactlyElementsOf(numbered("order", 5));
      assertThat(drain(sqs, "purged")).isEmpty();
      Tenant.assertRefused("InvalidClientTokenId", revoked::listQueues);
    }
  }

  private DevCluster restore() throws Exception {
    int port = FreePorts.take(NODES);
    var hosts = new StringBuilder("nodes:\n");
    for (int i = 0; i < NODES; i++)
      hosts.append("  - {host: 127.0.0.1, port: %d, memoryMb: 256}\n".formatted(port + i));
    var site = dir.resolve("new");
    backup(
        "restore", "--hosts", Files.writeString(dir.resolve("hosts.yaml"), hosts), "--dir", site);
    return new DevCluster(DevCluster.LAUNCHER, site, NODES, port);
  }

  private String backup(String action, Object... options) throws Exception {
    var command = new ArrayList<Object>(List.of(DevCluster.LAUNCHER, "backup", action));
    command.addAll(
        List.of("--from", dir.resolve("store"), "--founding", dir.resolve("founding.yaml")));
    command.addAll(List.of(options));
    return Program.run(command.toArray()).succeeds();
  }

  private static List<String> numbered(String word, int count) {
    return IntStream.range(0, count).mapToObj(i -> word + " " + i).toList();
  }

  private static List<String> drain(SqsClient sqs, String queue) {
    return SiteBackupTest.drain(sqs, queue).stream().map(message -> message.body()).toList();
  }
}
