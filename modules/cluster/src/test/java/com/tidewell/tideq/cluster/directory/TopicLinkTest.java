package com.tidewell.tideq.cluster.directory;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static com.tidewell.tideq.cluster.TestCluster.SETTINGS;
import static com.tidewell.tideq.cluster.TestCluster.shardOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.api.Admin;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.topic.Addressee;
import com.tidewell.tideq.api.topic.Publication;
import com.tidewell.tideq.api.topic.QueueLink;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the changes of subscribed queues need of their topic, and what they cost it. */
class TopicLinkTest {
  private static final String TOPIC = LinkedQueues.TOPIC;

  private TestCluster cluster = new TestCluster(62, 3, 4);

  @Test
  void aTopicsStuckChangeHoldsUpNoChangeThatLeavesItsLinkAlone() {
    subscribeToATopicThatGoesDown();
    assertThat(cluster.refusal(change(1, TOPIC, draft -> draft.tags.put("a", "b"))))
        .isEqualTo(Refusal.UNAVAILABLE);

    cluster.create(2, "billing");
    cluster.finish(change(2, "billing", draft -> draft.visibilitySeconds = 60));

    assertThat(cluster.lookUp(2, "billing").settings().visibilitySeconds()).isEqualTo(60);
  }

  @Test
  void aNewDelayThatCannotReachTheTopicIsNotBegunAndTheQueueServes() {
    subscribeToATopicThatGoesDown();

    assertThat(cluster.refusal(change(1, "billing", draft -> draft.delaySeconds = 9)))
        .isEqualTo(Refusal.UNAVAILABLE);

    var tagged = cluster.finish(change(2, "billing", draft -> draft.tags.put("a", "b")));
    assertThat(tagged.settings().delaySeconds()).isZero();
    cluster.send(2, tagged, "invoice");
  }

  @Test
  void aQueueWhoseTopicFailsAmidANewDelayIsDeclaredButShowsNoDelayThatSendsDoNotGoBy() {
    var topic = createTopic(List.of(cluster.create(1, "billing")));
    var changing = change(1, "billing", draft -> draft.delaySeconds = 9);
    stopAfterWrites(1, topic);
    assertThat(cluster.refusal(changing)).isEqualTo(Refusal.UNAVAILABLE);

    var route = cluster.lookUp(2, "billing");
    assertThat(route.settings().delaySeconds()).isEqualTo(9);
    assertThat(cluster.refusal(2, node -> node.directory().whenTopicsFollow(route)))
        .isEqualTo(Refusal.UNAVAILABLE);
    cluster.create(2, "billing");

    cluster.feedAll();
    cluster.simulation.runFor(15_000);
    assertThat(shownDelay()).isEqualTo(9);
  }

  @Test
  void amidAChangeOfPolicyEachLinkLeadsToThePolicyThatItWasMadeFor() {
    cluster.create(1, "billing");
    var before =
        cluster.finish(change(1, "billing", draft -> draft.documents.put("Policy", "allow")));
    createTopic(List.of(before));
    var directory = cluster.node(1).backend(1).directory();

    var changing = change(1, "billing", draft -> draft.documents.put("Policy", "deny"));
    cluster.simulation.runUntil(() -> directory.known(ACCOUNT, "billing") == null);

    var pending = directory.queueOf(before.parts().getFirst().subject());
    assertThat(directory.queueOf(QueueLink.to(before)).settings().documents())
        .containsEntry("Policy", "allow");
    assertThat(directory.queueOf(QueueLink.to(pending)).settings().documents())
        .containsEntry("Policy", "deny");
    cluster.finish(changing);
  }

  @ParameterizedTest
  @CsvSource({"allow, deny", "allow,", ", deny"})
  void soItDoesOnANodeThatStartsAmidTheChange(@Nullable String former, @Nullable String next) {
    cluster.create(1, "billing");
    var before = cluster.finish(change(1, "billing", draft -> setPolicy(draft, former)));
    var topic = createTopic(List.of(before));
    var directory = cluster.node(1).backend(1).directory();
    var changing =
        change(
            1,
            "billing",
            draft -> {
              setPolicy(draft, next);
              draft.delaySeconds = 9;
            });
    cluster.simulation.runUntil(() -> directory.known(ACCOUNT, "billing") == null);
    for (int id : cluster.running()) {
      cluster.starve(id, Groups.stream(shardOf(topic)));
      cluster.starve(id, Groups.state(shardOf(topic)));
    }
    assertThat(cluster.refusal(changing)).isEqualTo(Refusal.UNAVAILABLE);

    cluster.kill(2);
    cluster.start(2);
    cluster.simulation.runFor(3_000);

    var started = cluster.node(2).backend(1).directory();
    assertThat(started.known(ACCOUNT, "billing")).as("the change is pending").isNull();
    assertThat(started.queueOf(QueueLink.to(before)).settings().documents().get("Policy"))
        .isEqualTo(former);
  }

  private static void setPolicy(QueueSettings.Draft draft, @Nullable String policy) {
    if (policy == null) draft.documents.remove("Policy");
    else draft.documents.put("Policy", policy);
  }

  @Test
  void aNewQueueIsNeitherListedNorOpenUntilItsTopicKnowsOfIt() {
    var topic = createTopic(List.of(cluster.create(1, "billing")));
    cluster.on(1, node -> node.directory().delete(ACCOUNT, "billing"));
    var creating = cluster.begin(1, node -> node.directory().create(ACCOUNT, "billing", SETTINGS));
    stopAfterWrites(1, topic);

    assertThat(cluster.refusal(creating)).isEqualTo(Refusal.UNAVAILABLE);
    assertThat(cluster.refusal(2, node -> node.directory().queue(ACCOUNT, "billing")))
        .isEqualTo(Refusal.UNAVAILABLE);
    assertThat(listed()).isEmpty();

    cluster.feedAll();
    cluster.simulation.runFor(15_000);
    assertThat(listed()).containsExactly(cluster.lookUp(2, "billing"));
  }

  @Test
  void aQueueThatIsChangedInTheSecondOfItsCreationStaysListed() {
    createTopic(List.of(cluster.create(1, "billing")));

    var changing = change(1, "billing", draft -> draft.delaySeconds = 9);

    while (!changing.isDone()) assertThat(listed()).hasSize(1);
    assertThat(changing).isCompleted();
  }

  @Test
  void aDeletionThatCannotReachTheTopicIsNotBegunAndTheQueueServes() {
    subscribeToATopicThatGoesDown();

    assertThat(cluster.refusal(1, node -> node.directory().delete(ACCOUNT, "billing")))
        .isEqualTo(Refusal.UNAVAILABLE);
    cluster.send(2, cluster.lookUp(2, "billing"), "invoice");

    cluster.feedAll();
    cluster.simulation.runFor(15_000);
    assertThat(cluster.drain(2, cluster.lookUp(2, "billing"))).containsExactly("invoice");
  }

  @Test
  void norIsACreation() {
    var topic = createTopic(List.of(cluster.create(1, "billing")));
    cluster.on(1, node -> node.directory().delete(ACCOUNT, "billing"));
    stop(topic);

    assertThat(cluster.refusal(1, node -> node.directory().create(ACCOUNT, "billing", SETTINGS)))
        .isEqualTo(Refusal.UNAVAILABLE);

    cluster.feedAll();
    cluster.simulation.runFor(15_000);
    assertThat(listed()).isEmpty();
  }

  @Test
  @KnownBug("Creating or deleting a subscribed queue hangs if its topic's shard fails just then")
  void aQueueWhoseTopicFailsAmidItsDeletionIsGoneOrServes() {
    loseTheTopicAmidADeletion();
    cluster.simulation.runFor(30_000);

    assertThatCode(() -> listed().forEach(queue -> cluster.send(2, queue, "invoice")))
        .doesNotThrowAnyException();
  }

  @Test
  void aDeletedQueueIsListedUntilItsTopicKnowsOfIt() {
    loseTheTopicAmidADeletion();

    assertThat(listed()).extracting(Queue::name).containsExactly("billing");

    cluster.feedAll();
    cluster.simulation.runFor(15_000);
    assertThat(listed()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"true, true", "false, true", "true, false"})
  void aRefusedCopyGoesToTheQueueWithItsFallbacksNameIfThatAdmitsIt(
      boolean existed, boolean admits) {
    var billing = cluster.create(1, "billing");
    var spare = cluster.create(1, "spare");
    createTopic(List.of(billing, spare));
    for (String name : List.of("billing", "spare"))
      cluster.on(1, node -> node.directory().delete(ACCOUNT, name));
    var settings =
        admits ? SETTINGS : SETTINGS.with(draft -> draft.documents.put("Policy", "deny"));
    Queue successor = cluster.on(1, node -> node.directory().create(ACCOUNT, "spare", settings));

    var link = existed ? QueueLink.to(spare) : QueueLink.to(spare).broken();
    publish(
        "invoice",
        Addressee.of(QueueLink.to(billing), true).withFallback(Addressee.of(link, true)));
    cluster.simulation.runFor(10_000);

    assertThat(cluster.drain(1, successor)).isEqualTo(admits ? List.of("invoice") : List.of());
    var waiting = cluster.call(1, cluster.lookUp(1, TOPIC), new Call.ListBacklogs());
    assertThat(cluster.finish(waiting).backlogs()).isEmpty();
  }

  @Test
  void changesOfManyQueuesShareTheWritesOfTheirTopic() {
    var queues = IntStream.range(0, 120).mapToObj(i -> cluster.create(1, "q" + i)).toList();
    createTopic(queues);
    var catalog = cluster.node(cluster.leader(Admin.CATALOG)).replicas().get(Groups.CATALOG);
    long before = catalog.appliedIndex();

    var changes =
        IntStream.range(0, 120)
            .mapToObj(i -> change(1 + i % 3, "q" + i, draft -> draft.delaySeconds = 9))
            .toList();
    changes.forEach(cluster::finish);

    long topicWrites = catalog.appliedIndex() - before - 2L * queues.size();
    assertThat(topicWrites).isLessThan(queues.size() / 4);
    assertThat(QueueLink.in(cluster.lookUp(1, TOPIC).settings()))
        .allMatch(link -> link.delaySeconds() == 9);
  }

  private void publish(String body, Addressee addressee) {
    var out = new Encoder(64);
    Publication.begin(out, 0, List.of(addressee));
    var key = cluster.sendOf(body).messages().getFirst().key();
    long tag = Publication.tagFor(List.of(addressee));
    var send =
        new Call.Send(List.of(new Call.Outgoing(key, tag, out.raw(Bytes.utf8(body)).toBytes())));
    cluster.finish(cluster.call(1, cluster.lookUp(1, TOPIC), send));
  }

  /** The first write holds the queue, and the second deletes it. */
  private void loseTheTopicAmidADeletion() {
    var topic = createTopic(List.of(cluster.create(1, "billing")));
    var deleting = cluster.begin(1, node -> node.directory().delete(ACCOUNT, "billing"));
    stopAfterWrites(2, topic);
    assertThat(cluster.refusal(deleting)).isEqualTo(Refusal.UNAVAILABLE);
  }

  private void stopAfterWrites(int writes, Queue topic) {
    var directory = cluster.node(1).backend(1).directory();
    for (int i = 0; i < writes; i++) {
      long revision = directory.revision();
      cluster.simulation.runUntil(() -> directory.revision() > revision);
    }
    for (int group : Groups.of(shardOf(topic)))
      cluster.running().forEach(id -> cluster.starve(id, group));
  }

  private void subscribeToATopicThatGoesDown() {
    var queue = cluster.create(1, "billing");
    var topic = createTopic(List.of(queue));
    assertThat(shardOf(topic)).isNotEqualTo(shardOf(queue));
    stop(topic);
  }

  @CanIgnoreReturnValue
  private Queue createTopic(List<Queue> queues) {
    return cluster.on(
        1, node -> node.directory().create(ACCOUNT, TOPIC, LinkedQueues.topicOf(queues)));
  }

  private int shownDelay() {
    var route = cluster.lookUp(2, "billing");
    Queue shown = cluster.on(2, node -> node.directory().whenTopicsFollow(route));
    return shown.settings().delaySeconds();
  }

  private List<Queue> listed() {
    return cluster.on(2, node -> node.directory().list(ACCOUNT, "", "", 10));
  }

  private void stop(Queue topic) {
    int shard = shardOf(topic);
    if (cluster.leader(shard) != 3) cluster.passLead(shard, 3);
    for (int id : cluster.running()) {
      cluster.starvePort(id, Ports.shard(shard));
      cluster.starve(id, Groups.stream(shard));
    }
  }

  private CompletableFuture<Queue> change(
      int via, String name, Consumer<QueueSettings.Draft> edit) {
    return cluster.begin(
        via, node -> node.directory().update(ACCOUNT, name, old -> old.with(edit)));
  }
}
