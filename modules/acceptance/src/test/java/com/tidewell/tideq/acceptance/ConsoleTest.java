package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.BlockingClient;
import com.tidewell.tideq.client.ClusterFile;
import com.tidewell.tideq.client.Credentials;
import com.tidewell.tideq.simkit.KnownBug;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The console in Chromium. Each story is in console.cjs, and leaves pictures in target/console. */
@ExtendWith(SharedCluster.class)
class ConsoleTest {
  private static final Path MODULE = DevCluster.ROOT.resolve("modules/acceptance");

  private static Path browser;

  @BeforeAll
  static void installBrowser() throws Exception {
    browser = Program.install("browser");
  }

  @Test
  void onlyTheRightSecretSignsInAndNoOtherTenantsQueueShows(Tenant tenant, Tenant other)
      throws Exception {
    other.createQueue("private");
    play("login", tenant);
  }

  @Test
  void aTopicShowsItsSubscriptionsAndWhatIsInTheirWay(Tenant tenant) throws Exception {
    try (var app = new Publisher(tenant)) {
      for (String queue : List.of("billing", "audit")) {
        tenant.createQueue(queue);
        app.subscribe(app.createTopic("invoices"), queue);
      }
    }
    tenant.sqs().deleteQueue(r -> r.queueUrl("audit"));
    play("topics", tenant);
  }

  @Test
  void aKeyIsMadeSwitchedOffAndDeleted(Tenant tenant) throws Exception {
    play("keys", tenant);
  }

  @Test
  void anExpiredKeyIsCalledSo(Tenant tenant) throws Exception {
    play("expiredKey", tenant);
  }

  @Test
  @KnownBug("After a lost answer, the console's Create makes a second key")
  void aSecondPressMakesNoSecondKey(DevCluster cluster, Tenant tenant) throws Exception {
    play("keyAfterALostAnswer", tenant);

    assertThat(cluster.admin("DescribeTenant", Map.of("name", tenant.name())).path("keys"))
        .hasSize(2);
  }

  @Test
  void anAgeThatIsLeftOutShowsAsADashBesideItsCounts(Tenant tenant) throws Exception {
    String failed = tenant.createQueue("failed");
    for (int i = 0; i < 20; i++) tenant.send(failed, "load " + i);
    play("unknownAge", tenant);
  }

  @Test
  void queuesArePagedAndSearchedByName(Tenant tenant) throws Exception {
    for (int i = 10; i < 40; i++) tenant.send(tenant.createQueue("depot-" + i), "ping");
    play("search", tenant);
  }

  @Test
  void anEmptiedLastPageDoesNotSayThatThereAreNoQueues(Tenant tenant) throws Exception {
    for (int i = 10; i <= 35; i++) tenant.createQueue("depot-" + i);
    play("emptiedLastPage", tenant);
  }

  @Test
  void markupThatIsSentStaysTextAndAPurgeNeedsTheQueuesName(Tenant tenant) throws Exception {
    String url = tenant.createQueue("jobs.fifo", "FifoQueue", "true");
    play("sendAndPurge", tenant);
    assertThat(tenant.counts(url)).containsExactly(0, 0, 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneBodySentTwiceIsOneMessageOnlyIfTheQueueDeduplicatesByContent(
      boolean byContent, Tenant tenant) throws Exception {
    String url =
        tenant.createQueue(
            "jobs.fifo", "FifoQueue", "true", "ContentBasedDeduplication", "" + byContent);
    play("sendTwice", tenant);
    assertThat(tenant.counts(url)).containsExactly(byContent ? 1 : 2, 0, 0);
  }

  @Test
  void aMessageFitsItsDialogAndHasTheTimeThatItsListShows(Tenant tenant) throws Exception {
    tenant.createQueue("jobs");
    play("longAttribute", tenant);
  }

  @Test
  void aQueuesPastIsPlottedWithABreakForAnOutage(Tenant tenant) throws Exception {
    String url = tenant.createQueue("jobs", "Width", "3");
    for (int i = 0; i < 3; i++) tenant.send(url, "load " + i);
    tenant.hide(url, tenant.take(url), 3_600);
    play("history", tenant);
  }

  @Test
  void aRunningRedriveIsCancelled(Tenant tenant) throws Exception {
    String failed = tenant.createQueue("failed");
    tenant.createQueue("jobs", "RedrivePolicy", tenant.redrivePolicy("failed", 1));
    for (int i = 0; i < 200; i++) tenant.send(failed, "load " + i);
    tenant
        .sqs()
        .startMessageMoveTask(r ->
            r.sourceArn(tenant.arn("failed"))
                .destinationArn(tenant.arn("jobs"))
                .maxNumberOfMessagesPerSecond(1));
    play("cancelRedrive", tenant);
  }

  @ParameterizedTest
  @ValueSource(strings = {"purgeAgain", "purgeResent"})
  void pressingPurgeAgainAfterALostAnswerSparesNewerMessages(String story, Tenant tenant)
      throws Exception {
    String url = tenant.createQueue("jobs");
    tenant.send(url, "older");
    play(story, tenant);
    assertThat(tenant.counts(url)).containsExactly(1, 0, 0);
    assertThat(tenant.take(url).body()).isEqualTo("newer");
  }

  /** A lost answer and a proxy's 504 both leave a doubt, which a timely repeat settles. */
  @ParameterizedTest
  @ValueSource(strings = {"repeatTooLate", "proxyGivesUp"})
  void aChangeWhoseOutcomeIsUnknownIsCalledSoAndNeverMadeTwice(String story, Tenant tenant)
      throws Exception {
    String url = tenant.createQueue("jobs");
    tenant.createQueue("source", "RedrivePolicy", tenant.redrivePolicy("jobs", 1));
    tenant.send(url, "older");

    play(story, tenant);

    assertThat(tenant.counts(url)).containsExactly(1, 0, 0);
    assertThat(tenant.take(url).body()).isEqualTo("load 7");
    assertThat(
            tenant
                .sqs()
                .listMessageMoveTasks(r -> r.sourceArn(tenant.arn("jobs")).maxResults(10))
                .results())
        .hasSize(1);
  }

  @Test
  void aLaterPageDoesNotCallAQueueEmptyThatHasNewerDeadLetters(Tenant tenant) throws Exception {
    String failed = tenant.createQueue("failed");
    tenant.createQueue("jobs", "RedrivePolicy", tenant.redrivePolicy("failed", 1));
    for (int i = 0; i < 25; i++) tenant.send(failed, "older");
    play("laterDeadLetters", tenant);
  }

  @Test
  void signingOutNeedsNoAnswerFromTheNode(Tenant tenant) throws Exception {
    tenant.send(tenant.createQueue("jobs"), "load 7");
    play("signOutWhileHung", tenant);
  }

  @Test
  void aRedriveThatLeavesMessagesSaysSo(Tenant tenant) throws Exception {
    String failed = tenant.createQueue("failed");
    String url = tenant.createQueue("jobs", "RedrivePolicy", tenant.redrivePolicy("failed", 1));
    tenant.deadLetter(url, failed, "load 7");
    tenant
        .sqs(1)
        .receiveMessage(r -> r.queueUrl(failed).visibilityTimeout(600).waitTimeSeconds(10));
    tenant.deadLetter(url, failed, "load 8");
    play("redriveSome", tenant);
  }

  @Test
  void messagesAreFoundByTheirTextAndOneIsDeletedAndOneRedriven(Tenant tenant) throws Exception {
    String failed = tenant.createQueue("failed");
    String url = tenant.createQueue("jobs", "RedrivePolicy", tenant.redrivePolicy("failed", 1));
    tenant.deadLetter(url, failed, "order A-1742");
    for (int i = 0; i < 25; i++) tenant.send(failed, "load " + i);

    play("findOne", tenant);

    assertThat(tenant.take(url).body()).isEqualTo("order A-1742");
    assertThat(tenant.counts(failed)).containsExactly(24, 0, 0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "valueWithNoName",
        "nameWithNoValue",
        "strayBlanks",
        "purgeEndsSearch",
        "matchesGoElsewhere",
        "doubtOutlastsRefusal",
        "unsentRedrive",
        "noticeInView"
      })
  void aSearchOrRedriveSaysWhatIsSo(String story, Tenant tenant) throws Exception {
    tenant.createQueue("jobs");
    String failed = tenant.createQueue("failed");
    for (int i = 10; i < 30; i++) tenant.send(failed, "load " + i);

    play(story, tenant);
  }

  @Test
  void aDeadLetterIsSeenAndRedriven(Tenant tenant) throws Exception {
    String failed = tenant.createQueue("failed");
    String url = tenant.createQueue("jobs", "RedrivePolicy", tenant.redrivePolicy("failed", 1));
    tenant.deadLetter(url, failed, "load 7");

    play("redrive", tenant);
    assertThat(tenant.take(url).body()).isEqualTo("load 7");
  }

  @Test
  void aMessageThatCameFromNoQueueIsRedrivenToAChosenOne(Tenant tenant) throws Exception {
    tenant.send(tenant.createQueue("failed"), "load 7");
    for (int i = 10; i <= 20; i++)
      tenant.createQueue("jobs-" + i, "RedrivePolicy", tenant.redrivePolicy("failed", 1));

    play("redriveElsewhere", tenant);
    assertThat(tenant.take("jobs-10").body()).isEqualTo("load 7");
  }

  @Test
  void queuesAndMessagesAreFollowedAsTheyChangeAlsoAcrossAWideQueue(Tenant tenant)
      throws Exception {
    tenant.createQueue("doomed");
    play("follow", tenant);
  }

  @Test
  void everyFailureIsShownWithItsReasonAndThePageRecovers(Tenant tenant) throws Exception {
    tenant.createQueue("jobs");
    play("failures", tenant);
  }

  @Test
  void anOperatorSeesADeadNodeAndIsToldWhenThePagesOwnNodeDies() throws Exception {
    try (var cluster = DevCluster.start(3, "--shards", "4");
        var client = new BlockingClient(List.of(cluster.endpoint(2)))) {
      var key = cluster.file().tenant().orElseThrow();
      var url =
          client
              .call(key, Actions.sqs("CreateQueue"), Map.of("QueueName", "jobs"))
              .path("QueueUrl");
      cluster.kill(3);
      var send = Map.of("QueueUrl", url, "MessageBody", "ping");
      try (var sender = Executors.newSingleThreadScheduledExecutor()) {
        var _ =
            sender.scheduleWithFixedDelay(
                () -> client.call(key, Actions.sqs("SendMessage"), send),
                0,
                50,
                TimeUnit.MILLISECONDS);
        play("outage", cluster.file().nodes().getFirst(), cluster.file().admin());
      }
    }
  }

  private static void play(String story, Tenant tenant) throws Exception {
    play(
        story,
        new ClusterFile.Node(1, tenant.endpoints().getFirst(), null, null),
        tenant.credentials());
  }

  private static void play(String story, ClusterFile.Node node, Credentials key) throws Exception {
    var environment =
        Map.of(
            "ENDPOINT",
            node.endpoint().toString(),
            "SERVING_PID",
            String.valueOf(node.pid()),
            "ACCESS_KEY",
            key.accessKey(),
            "SECRET_KEY",
            key.secretKey(),
            "CHROMIUM",
            browser.resolve("chromium").toString(),
            "NODE_PATH",
            browser.resolve("node_modules").toString(),
            "SCREENSHOTS",
            MODULE.resolve("target/console").toString());
    Program.run(
            environment, "", List.of("node", MODULE.resolve("src/test/clients/console.cjs"), story))
        .succeeds();
  }
}
