package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.api.BackupPage;
import com.tidewell.tideq.api.topic.Topics;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.gateway.tenancy.Vault;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.services.sns.model.SnsException;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.dataformat.yaml.YAMLMapper;

@Timeout(300)
class LargeTopicTest {
  private static final String DOCUMENT = "{\"note\":\"€\"" + "\n".repeat(8_000) + "}";

  @TempDir Path dir;

  @Test
  void theSmallestNodeCarriesTheLargestTopicThroughARestartAndARestore() throws Exception {
    var backup = dir.resolve("backup");
    try (var cluster = DevCluster.start(1, "--shards", "1")) {
      SmallNodeTest.shrink(cluster);
      try (var tenant = new Tenant(cluster);
          var app = new Publisher(tenant)) {
        String topic = app.createTopic("events");

        assertThatThrownBy(
                () -> {
                  for (int i = 0; i < 200; i++) {
                    tenant.createQueue("q" + i);
                    app.subscribe(topic, "q" + i, "DeliveryPolicy", DOCUMENT);
                  }
                })
            .isInstanceOfSatisfying(
                SnsException.class,
                e -> assertThat(e.awsErrorDetails().errorCode()).isEqualTo("Rejected"))
            .hasMessageContaining("2097152 bytes");

        cluster.kill(1);
        cluster.restart(1);
        cluster.awaitReady(1);
        cluster.run("catalog", "backup", backup).succeeds();
        app.sns().deleteTopic(r -> r.topicArn(topic));
        cluster.run("catalog", "restore", backup, "--yes").succeeds();
        app.publish(topic, "invoice 881");
        assertThat(tenant.take("q120").body()).isEqualTo("invoice 881");
      }
    }
  }

  @Test
  void aBackupWithATopicFarPastTheLimitRestores() throws Exception {
    var backup = dir.resolve("backup");
    try (var cluster = DevCluster.start(1, "--shards", "1");
        var tenant = new Tenant(cluster);
        var app = new Publisher(tenant)) {
      String topic = app.createTopic("events");
      tenant.createQueue("billing");
      String subscription = app.subscribe(topic, "billing");
      cluster.run("catalog", "backup", backup).succeeds();
      app.sns().deleteTopic(r -> r.topicArn(topic));
      enlargeTopic(backup, cluster.clusterFile().resolveSibling("founding.yaml"));

      cluster.run("catalog", "restore", backup, "--yes").succeeds();

      app.publish(topic, "invoice 881");
      assertThat(tenant.take("billing").body()).isEqualTo("invoice 881");
      app.sns().unsubscribe(r -> r.subscriptionArn(subscription));
      app.sns().deleteTopic(r -> r.topicArn(topic));
    }
  }

  @Test
  void aTopicThatASmallNodeCannotHoldKeepsNothingElseFromBeingRestored() throws Exception {
    var backup = dir.resolve("backup");
    try (var cluster = DevCluster.start(1, "--shards", "1");
        var small = DevCluster.start(1, "--shards", "1");
        var neighbour = new Tenant(cluster);
        var tenant = new Tenant(cluster);
        var app = new Publisher(tenant)) {
      SmallNodeTest.shrink(small);
      app.createTopic("events");
      tenant.createQueue("billing");
      neighbour.createQueue("orders");
      cluster.run("catalog", "backup", backup).succeeds();
      var founding = cluster.clusterFile().resolveSibling("founding.yaml");
      enlargeTopic(backup, founding);

      var others = restoreOne(small, backup, founding, neighbour);
      var own = restoreOne(small, backup, founding, tenant);

      assertThat(others.succeeds()).contains("1 tenant and 1 queue");
      assertThat(own.status()).isOne();
      assertThat(own.output()).contains("1 tenant and 1 queue", "~events", "Raise memoryMb");
    }
  }

  /** Gives it the size that 0.3.0 let a topic reach. */
  private static void enlargeTopic(Path backup, Path founding) throws Exception {
    String secret = YAMLMapper.shared().readTree(founding).get("secret").asString();
    var vault = new Vault(Bytes.wrap(Base64.getDecoder().decode(secret)));
    var json = JsonMapper.shared().readTree(backup);
    var pages = json.withArray("pages");
    var page =
        vault.openBackup(Bytes.wrap(Base64.getDecoder().decode(pages.get(1).asString())), vault);
    var queues = page.queues().stream().map(LargeTopicTest::enlarged).toList();
    var sealed =
        vault.sealBackup(new BackupPage(page.revision(), page.tenants(), queues).at(page.place()));
    pages.set(1, Base64.getEncoder().encodeToString(sealed.toArray()));
    Files.writeString(backup, json.toString());
  }

  private static BackupPage.SavedQueue enlarged(BackupPage.SavedQueue saved) {
    if (!Topics.isTopic(saved.queue().name())) return saved;
    var settings =
        saved.queue().settings().with(draft -> draft.documents.put("Ballast", "x".repeat(6 << 20)));
    return new BackupPage.SavedQueue(saved.tenant(), saved.queue().withSettings(settings, 0));
  }

  private static Program restoreOne(DevCluster into, Path backup, Path founding, Tenant tenant)
      throws Exception {
    return into.run(
        "catalog", "restore", backup, "--yes", "--founding", founding, "--tenant", tenant.name());
  }
}
