package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** A restore opens a queue or topic to nobody whom its owner did not mean. */
@ExtendWith(SharedCluster.class)
class RestoredGrantsTest {
  @TempDir private Path dir;
  private DevCluster cluster;
  private Tenant owner;
  private Tenant partner;

  @BeforeEach
  void takeTwoTenants(DevCluster shared, Tenant first, Tenant second) {
    cluster = shared;
    owner = first;
    partner = second;
  }

  @Test
  void aWithdrawnGrantStaysWithdrawnAndADenialStays() throws Exception {
    String url =
        owner.createQueue(
            "invoices",
            "Policy",
            """
            {"Statement": {"Effect": "Deny", "Principal": "*", "Action": "sqs:PurgeQueue"}}\
            """);
    share(url, partner.accountId());
    backUp();
    owner.sqs().removePermission(r -> r.queueUrl(url).label(partner.accountId()));
    owner.sqs().deleteQueue(r -> r.queueUrl(url));

    String report = restore(owner).succeeds();

    assertThat(partner.errorOf("ReceiveMessage", Map.of("QueueUrl", url)))
        .isEqualTo("QueueDoesNotExist");
    assertThat(owner.errorOf("PurgeQueue", Map.of("QueueUrl", url))).contains("AccessDenied");
    assertThat(report).contains(partner.accountId() + " are left out");
  }

  @Test
  void aTopicComesBackWithOnlyItsOwnersSubscriptions() throws Exception {
    try (var ownersApp = new Publisher(owner);
        var partnersApp = new Publisher(partner)) {
      String topic = ownersApp.createTopic("events");
      ownersApp
          .sns()
          .addPermission(r ->
              r.topicArn(topic)
                  .label("p")
                  .awsAccountIds(partner.accountId())
                  .actionNames("Subscribe"));
      owner.createQueue("billing");
      partner.createQueue("inbox");
      String own = ownersApp.subscribe(topic, "billing");
      partnersApp.subscribe(topic, "inbox");
      backUp();
      ownersApp.sns().deleteTopic(r -> r.topicArn(topic));

      restore(owner).succeeds();

      assertThat(ownersApp.sns().listSubscriptionsByTopic(r -> r.topicArn(topic)).subscriptions())
          .map(each -> each.subscriptionArn())
          .containsExactly(own);
      Publisher.assertRefused("NotFound", () -> partnersApp.subscribe(topic, "inbox"));
    }
  }

  @Test
  void keptGrantsAreOnlyThoseToTheSameTenants(Tenant leaver) throws Exception {
    String url = owner.createQueue("invoices");
    share(url, partner.accountId());
    share(url, leaver.accountId());
    backUp();
    owner.sqs().deleteQueue(r -> r.queueUrl(url));
    var _ = passOnTheAccountOf(leaver);

    restore(owner, "--keep-grants").succeeds();

    assertThat(partner.receive(url)).isEmpty();
    assertThat(owner.attributes(url).get("Policy")).doesNotContain(leaver.accountId());
  }

  @Test
  void aTenantInheritsNoGrantFromAnotherThatHadItsAccountMeanwhile() throws Exception {
    backUp();
    String other = passOnTheAccountOf(partner);
    share(owner.createQueue("invoices"), partner.accountId());
    cluster.admin("RemoveTenant", Map.of("name", other));

    var restore = restore(partner);

    assertThat(restore.status()).isEqualTo(1);
    assertThat(restore.output()).contains("still grants access");
  }

  private String passOnTheAccountOf(Tenant leaver) {
    String name = "after-" + leaver.name();
    cluster.admin("RemoveTenant", Map.of("name", leaver.name()));
    cluster.admin("CreateTenant", Map.of("name", name, "accountId", leaver.accountId()));
    return name;
  }

  private void share(String url, String account) {
    owner
        .sqs()
        .addPermission(
            r -> r.queueUrl(url).label(account).awsAccountIds(account).actions("ReceiveMessage"));
  }

  private void backUp() throws Exception {
    cluster.run("catalog", "backup", dir.resolve("backup")).succeeds();
  }

  private Program restore(Tenant tenant, String... options) throws Exception {
    var command =
        Stream.of(
            "catalog",
            "restore",
            dir.resolve("backup").toString(),
            "--yes",
            "--tenant",
            tenant.name());
    return cluster.run(Stream.concat(command, Stream.of(options)).toArray());
  }
}
