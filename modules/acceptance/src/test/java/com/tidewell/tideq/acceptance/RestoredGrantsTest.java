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
      String topic = createSharedTopic(ownersApp);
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
    cluster.admin("RemoveTenant", Map.of("name", other, "graceSeconds", 0));

    var restore = restore(partner);

    assertThat(restore.status()).isEqualTo(1);
    assertThat(restore.output()).contains("still grants access");
  }

  @Test
  void aPartnerKeepsAGrantThatAlsoNamesARemovedTenant(Tenant leaver) throws Exception {
    String url = owner.createQueue("invoices");
    owner
        .sqs()
        .addPermission(r ->
            r.queueUrl(url)
                .label("both")
                .awsAccountIds(leaver.accountId(), partner.accountId())
                .actions("ReceiveMessage"));
    cluster.admin("RemoveTenant", Map.of("name", leaver.name(), "graceSeconds", 0));
    backUp();
    owner.sqs().deleteQueue(r -> r.queueUrl(url));

    restore(owner, "--keep-grants").succeeds();

    assertThat(partner.receive(url)).isEmpty();
    assertThat(owner.attributes(url).get("Policy")).doesNotContain(leaver.accountId());
  }

  @Test
  void aNewClusterHasNoGrantToATenantThatWasRemoved() throws Exception {
    share(owner.createQueue("invoices"), partner.accountId());
    cluster.admin("RemoveTenant", Map.of("name", partner.name(), "graceSeconds", 0));
    backUp();
    try (var fresh = DevCluster.start(1, "--shards", "1")) {
      restoreInto(fresh, owner, "--keep-grants").succeeds();

      assertThat(policyOfInvoices(fresh)).isEmpty();
    }
  }

  @Test
  void aNewClusterKeepsGrantsToPartnersThatAreStillSuspended(Tenant resumed) throws Exception {
    String url = owner.createQueue("invoices");
    share(url, partner.accountId());
    share(url, resumed.accountId());
    backUp();
    try (var fresh = DevCluster.start(1, "--shards", "1")) {
      restoreInto(fresh, partner).succeeds();
      restoreInto(fresh, resumed).succeeds();
      fresh.run("tenant", "resume", resumed.name()).succeeds();

      String report = restoreInto(fresh, owner).succeeds();

      assertThat(policyOfInvoices(fresh))
          .contains(partner.accountId())
          .doesNotContain(resumed.accountId());
      assertThat(report).contains("shared with " + partner.accountId());
    }
  }

  @Test
  void aStrangerGetsNoGrantOfAPartnerThatWasLeftBehind() throws Exception {
    share(owner.createQueue("invoices"), partner.accountId());
    backUp();
    try (var fresh = DevCluster.start(1, "--shards", "1")) {
      restoreInto(fresh, owner, "--keep-grants").succeeds();

      var creation = fresh.run("tenant", "create", "stranger", "--account-id", partner.accountId());

      assertThat(creation.fails()).contains("still grants access");
      restoreInto(fresh, partner).succeeds();
      assertThat(policyOfInvoices(fresh)).contains(partner.accountId());
    }
  }

  @Test
  void aRepeatThatKeepsGrantsBringsBackThoseThatTheOwnerHasNotWithdrawnSince() throws Exception {
    try (var ownersApp = new Publisher(owner);
        var partnersApp = new Publisher(partner)) {
      String topic = createSharedTopic(ownersApp);
      String admission =
          "{'Statement':{'Effect':'Allow','Principal':{'Service':'sns.amazonaws.com'},'Action':'*'}}";
      String inbox = partner.createQueue("inbox", "Policy", admission.replace('\'', '"'));
      partnersApp.subscribe(topic, "inbox");
      String untouched = owner.createQueue("invoices");
      String withdrawn = owner.createQueue("orders");
      Stream.of(untouched, withdrawn).forEach(url -> share(url, partner.accountId()));
      backUp();
      Stream.of(untouched, withdrawn).forEach(url -> owner.sqs().deleteQueue(r -> r.queueUrl(url)));
      ownersApp.sns().deleteTopic(r -> r.topicArn(topic));
      restore(owner).succeeds();
      share(withdrawn, partner.accountId());
      owner.sqs().removePermission(r -> r.queueUrl(withdrawn).label(partner.accountId()));

      restore(owner, "--keep-grants").succeeds();

      assertThat(partner.receive(untouched)).isEmpty();
      assertThat(partner.errorOf("ReceiveMessage", Map.of("QueueUrl", withdrawn)))
          .isEqualTo("QueueDoesNotExist");
      ownersApp.sns().publish(r -> r.topicArn(topic).message("shipped"));
      assertThat(partner.take(inbox).body()).contains("shipped");
    }
  }

  private String policyOfInvoices(DevCluster fresh) throws Exception {
    fresh.run("tenant", "resume", owner.name()).succeeds();
    var key = fresh.admin("CreateKey", Map.of("tenant", owner.name()));
    try (var sqs =
        fresh.sdk(1, key.path("accessKey").asString(), key.path("secretKey").asString()).build()) {
      String url = sqs.getQueueUrl(r -> r.queueName("invoices")).queueUrl();
      return sqs.getQueueAttributes(r -> r.queueUrl(url).attributeNamesWithStrings("All"))
          .attributesAsStrings()
          .getOrDefault("Policy", "");
    }
  }

  private Program restoreInto(DevCluster fresh, Tenant tenant, String... options) throws Exception {
    var founding = Stream.of("--founding=" + cluster.clusterFile().resolveSibling("founding.yaml"));
    return restore(fresh, tenant, Stream.concat(founding, Stream.of(options)));
  }

  private String passOnTheAccountOf(Tenant leaver) {
    String name = "after-" + leaver.name();
    cluster.admin("RemoveTenant", Map.of("name", leaver.name(), "graceSeconds", 0));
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
    return restore(cluster, tenant, Stream.of(options));
  }

  private Program restore(DevCluster target, Tenant tenant, Stream<String> options)
      throws Exception {
    var command =
        Stream.of(
            "catalog",
            "restore",
            dir.resolve("backup").toString(),
            "--yes",
            "--tenant",
            tenant.name());
    return target.run(Stream.concat(command, options).toArray());
  }

  private String createSharedTopic(Publisher ownersApp) {
    String topic = ownersApp.createTopic("events");
    ownersApp
        .sns()
        .addPermission(r ->
            r.topicArn(topic)
                .label("p")
                .awsAccountIds(partner.accountId())
                .actionNames("Subscribe"));
    return topic;
  }
}
