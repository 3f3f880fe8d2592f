package com.tidewell.tideq.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.class)
class TenantMetricsTest {
  private static final String PAGE = "/metrics/queues";

  @Test
  void everyNodeShowsAllOfATenantsQueuesAndNoOthers(DevCluster cluster, Tenant tenant, Tenant other)
      throws Exception {
    other.createQueue("private");
    for (int i = 0; i < 12; i++) tenant.createQueue("idle-" + i);
    String wide = tenant.createQueue("wide", "Width", "8");
    for (int i = 0; i < 20; i++) tenant.send(wide, "job " + i);
    tenant.delete(wide, tenant.take(wide));
    tenant.hide(wide, tenant.take(wide), 3_600);
    String token = tokenOf(tenant);
    String operators = cluster.tideq("metrics-token").path("token").asString();

    for (int node : cluster.ids()) {
      for (var answer :
          List.of(
              cluster.get(node, PAGE, token),
              cluster.get(node, PAGE + "?tenant=" + tenant.name(), operators))) {
        String page = answer.join().body();
        assertThat(page).doesNotContain("private");
        assertThat(
                List.of(
                    "up",
                    "list_current",
                    "sent_messages_total",
                    "visible_messages",
                    "in_flight_messages"))
            .map(name -> sum(page, name))
            .containsExactly(13, 1, 20, 18, 1);
      }
    }
    for (String path :
        List.of(PAGE + "?tenant=" + other.name(), "/metrics/tenants", "/metrics/targets"))
      assertThat(cluster.get(1, path, token).join().statusCode()).isEqualTo(401);
    String borrowed =
        token.replace(tenant.credentials().accessKey(), other.credentials().accessKey());
    assertThat(cluster.get(1, PAGE, borrowed).join().statusCode()).isEqualTo(401);
  }

  @Test
  void aTokenShowsWhatItsKeyMaySeeAndEndsWithIt(DevCluster cluster, Tenant tenant) {
    String denial =
        """
        {"Statement": [{"Effect": "Deny", "Principal": "*", "Action": "sqs:GetQueueAttributes"}]}\
        """;
    tenant.createQueue("orders-secret", "Policy", denial);
    tenant.createQueue("orders-new");
    tenant.createQueue("invoices");
    var key =
        cluster.admin(
            "CreateKey",
            Map.of("tenant", tenant.name(), "rights", List.of("send"), "prefix", "orders"));
    String id = key.path("accessKey").asString();
    // As the manual has it.
    String token =
        id
            + "."
            + Hashing.hmacSha256(key.path("secretKey").asString().getBytes(UTF_8))
                .hashString("metrics token", UTF_8);

    assertThat(cluster.get(2, PAGE, token).join().body())
        .containsPattern("visible_messages.*orders-new")
        .containsPattern("tideq_queue_up.*orders-secret.* 0.0")
        .doesNotContainPattern("messages.*orders-secret|invoices");
    assertThat(cluster.get(2, PAGE + "?prefix=inv", token).join().body()).doesNotContain("queue=");
    assertThat(cluster.get(2, PAGE + "?prefix=orders-n", token).join().body())
        .contains("orders-new")
        .doesNotContain("secret");

    cluster.admin("SuspendTenant", Map.of("name", tenant.name()));
    assertThat(cluster.get(3, PAGE, token).join().statusCode()).isEqualTo(403);
    cluster.admin("ResumeTenant", Map.of("name", tenant.name()));
    cluster.admin("RevokeKey", Map.of("accessKey", id));
    assertThat(cluster.get(3, PAGE, token).join().statusCode()).isEqualTo(401);
  }

  @Test
  void aScrapeSurvivesOneDeadNodeAndSaysWhatItCannotKnowWithTwo() throws Exception {
    try (var cluster = DevCluster.start(3, "--shards", "4");
        var tenant = new Tenant(cluster)) {
      for (int i = 0; i < 8; i++) tenant.send(tenant.createQueue("jobs-" + i), "job");
      String token = tokenOf(tenant);

      cluster.kill(3);
      DevCluster.await(
          "the scrape is whole",
          () -> sum(cluster.get(1, PAGE, token).join().body(), "visible_messages") == 8);
      cluster.kill(2);

      String page = cluster.get(1, PAGE, token).join().body();
      assertThat(page.lines().filter(line -> !line.startsWith("#")))
          .hasSize(9)
          .allMatch(line -> line.matches("tideq_queue_(up|list_current)\\{.*} 0.0"));
    }
  }

  static String tokenOf(Tenant tenant) throws Exception {
    return Program.run(
            tenant.commandEnvironment(), "", List.of(DevCluster.LAUNCHER, "queue", "metrics-token"))
        .succeeds();
  }

  private static int sum(String page, String name) {
    return Pattern.compile("(?m)^tideq_queue_" + name + "\\{.*} (\\d+)")
        .matcher(page)
        .results()
        .mapToInt(found -> Integer.parseInt(found.group(1)))
        .sum();
  }
}
