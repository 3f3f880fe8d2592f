package com.tidewell.tideq.cluster.directory;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static com.tidewell.tideq.cluster.TestCluster.SETTINGS;
import static com.tidewell.tideq.cluster.TestCluster.shardOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.tidewell.tideq.api.Admin;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.api.Redrive;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DeadLetterLinkTest {
  private final TestCluster cluster = new TestCluster(61, 3, 4);
  private final Queue first = cluster.create(1, "dead");

  private void createSource() {
    var settings =
        SETTINGS.withDeadLetter("dead", new Rules.DeadLetter(first.parts().getFirst(), 1));
    cluster.on(1, node -> node.directory().create(ACCOUNT, "jobs", settings));
  }

  private Queue createAgain() {
    cluster.on(2, node -> node.directory().delete(ACCOUNT, "dead"));
    return cluster.create(2, "dead");
  }

  private void exhaustAMessage() {
    var source = cluster.lookUp(2, "jobs");
    cluster.send(2, source, "poison");
    for (int attempt = 1; attempt <= 2; attempt++)
      cluster.finish(cluster.call(2, source, new Call.Receive(1, 0, 0, attempt, false)));
  }

  @Test
  void sourceUsesADeadLetterQueueAsSoonAsItIsCreatedAgain() {
    createSource();

    var second = createAgain();
    exhaustAMessage();

    assertThat(cluster.drain(3, second)).containsExactly("poison");
  }

  @Test
  void wideSourceWithAPartDownKeepsItsOtherAndIsMendedLater() {
    leaveAWideSourceWithNoTargetAndAPartDown();

    var _ = cluster.begin(2, node -> node.directory().create(ACCOUNT, "dead", SETTINGS));
    cluster.simulation.runFor(30_000);
    assertThatCode(() -> cluster.send(2, cluster.lookUp(2, "jobs"), "poison"))
        .doesNotThrowAnyException();

    cluster.feedAll();
    cluster.simulation.runFor(30_000);
    assertThat(cluster.lookUp(2, "jobs").settings().rules().deadLetter())
        .isEqualTo(new Rules.DeadLetter(cluster.lookUp(2, "dead").parts().getFirst(), 1));
  }

  @Test
  void wideQueueThatIsTaggedWithAPartDownKeepsItsOther() {
    Queue wide =
        cluster.on(1, node -> node.directory().create(ACCOUNT, "jobs", SETTINGS.withWidth(2)));
    int down = wide.parts().getLast().shard();
    cluster.running().forEach(id -> cluster.starvePort(id, Ports.shard(down)));
    cluster.running().forEach(id -> cluster.starve(id, Groups.stream(down)));

    var tagged = wide.settings().with(draft -> draft.tags.put("team", "billing"));
    var _ = cluster.begin(2, node -> node.directory().update(ACCOUNT, "jobs", _ -> tagged));
    cluster.simulation.runFor(30_000);

    for (int id : cluster.running())
      assertThatCode(() -> cluster.lookUp(id, "jobs")).doesNotThrowAnyException();
  }

  @Test
  void sourceThatCannotBeMendedHoldsUpNoCreationAndStillUsesTheNewQueue() {
    leaveAWideSourceWithNoTargetAndAPartDown();

    var second = cluster.create(2, "dead");
    exhaustAMessage();

    assertThat(cluster.drain(3, second)).containsExactly("poison");
  }

  @Test
  void withNoDeadLetterQueueAndNoCatalogOnlyExhaustedMessagesWait() {
    createSource();
    cluster.on(2, node -> node.directory().delete(ACCOUNT, "dead"));
    exhaustAMessage();
    var source = cluster.lookUp(2, "jobs");
    int other = cluster.leader(Admin.CATALOG) % 3 + 1;
    if (cluster.leader(shardOf(source)) != other) cluster.passLead(shardOf(source), other);
    cluster.running().forEach(id -> cluster.starvePort(id, Ports.CATALOG));

    cluster.send(2, source, "sound");
    assertThat(cluster.drain(2, source)).containsExactly("sound");

    cluster.feedAll();
    cluster.simulation.runFor(5_000);
    assertThat(cluster.drain(2, source)).containsExactly("poison");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMessageThatHadToBeAskedAboutKeepsItsTurnAmongGroups(boolean fifo) {
    var rules = new Rules(fifo, 345_600, 120_000, null);
    var settings =
        QueueSettings.plain(rules, 30, 1024)
            .withDeadLetter("gone", new Rules.DeadLetter(Part.NOWHERE, 1));
    Queue source = cluster.on(1, node -> node.directory().create(ACCOUNT, "jobs", settings));
    sendInGroup(source, 1, "poison");
    cluster.finish(cluster.call(2, source, new Call.Receive(1, 0, 0, 1, false)));
    for (int i = 0; i < 200; i++) sendInGroup(source, 2 + i % 50, "sound");

    var bodies = new ArrayList<String>();
    for (int attempt = 2; attempt < 12; attempt++)
      bodies.addAll(
          TestCluster.bodies(
              cluster.finish(
                  cluster.call(2, source, new Call.Receive(1, 600, 0, attempt, false)))));

    assertThat(bodies).contains("poison");
  }

  private void sendInGroup(Queue queue, long group, String body) {
    var key = cluster.sendOf(body).messages().getFirst().key();
    cluster.finish(
        cluster.call(
            2,
            queue,
            new Call.Send(
                List.of(
                    new Call.Outgoing(key, 0, group * 0x9E3779B97F4A7C15L, Bytes.utf8(body))))));
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void moveTaskEndsThoughADeletedSourcesShardIsDown(boolean fifo, boolean isOneHeld) {
    var plain = QueueSettings.plain(new Rules(fifo, 3_600, 1_000, null), 30, 1 << 20);
    cluster.on(1, node -> node.directory().create(ACCOUNT, "letters", plain));
    var dead = cluster.lookUp(2, "letters");
    if (isOneHeld) {
      sendInGroup(dead, fifo ? 2 : 0, "held");
      cluster.finish(cluster.call(2, dead, new Call.Receive(1, 3_600, 0, 1, false)));
    }
    var linked = plain.withDeadLetter("letters", new Rules.DeadLetter(dead.parts().getFirst(), 1));
    for (var name : List.of("gone", "live")) {
      cluster.on(1, node -> node.directory().create(ACCOUNT, name, linked));
      var source = cluster.lookUp(2, name);
      sendInGroup(source, fifo ? 1 : 0, name);
      for (int attempt = 1; attempt <= 2; attempt++)
        cluster.finish(cluster.call(2, source, new Call.Receive(1, 0, 0, attempt, false)));
      cluster.simulation.runFor(2_000);
    }
    var gone = cluster.lookUp(2, "gone");
    int down = shardOf(gone);
    var live = cluster.lookUp(2, "live");
    assertThat(down).isNotIn(shardOf(dead), shardOf(live));
    cluster.on(2, node -> node.directory().delete(ACCOUNT, "gone"));
    cluster.running().forEach(id -> cluster.starvePort(id, Ports.shard(down)));
    cluster.running().forEach(id -> cluster.starve(id, Groups.state(down)));
    cluster.simulation.runFor(5_000);

    cluster.finish(cluster.call(2, dead, new Call.StartTask(7, null, 0)));
    cluster.simulation.runFor(20_000);
    cluster.finish(cluster.call(2, dead, new Call.StartTask(8, gone.parts().getFirst(), 0)));
    cluster.simulation.runFor(20_000);

    assertThat(cluster.finish(cluster.call(2, dead, new Call.ListRedrives())).tasks())
        .extracting(Redrive::status)
        .hasSize(2)
        .containsOnly(Redrive.Status.FAILED_DESTINATION_GONE);
    assertThat(cluster.drain(2, live)).containsExactly("live");
    assertThat(cluster.drain(2, dead)).containsExactly("gone");
  }

  @Test
  void deadLetterThatArrivesAfterItsSourceWasCreatedAgainIsMovedBack() {
    createSource();
    var old = cluster.lookUp(2, "jobs");
    assertThat(shardOf(old)).isNotEqualTo(shardOf(first));
    cluster.running().forEach(id -> cluster.starvePort(id, Ports.shard(shardOf(first))));
    exhaustAMessage();
    cluster.simulation.runFor(10_000);

    cluster.on(2, node -> node.directory().delete(ACCOUNT, "jobs"));
    var second = cluster.create(2, "jobs");
    cluster.feedAll();
    cluster.simulation.runFor(30_000);
    assertThat(cluster.finish(cluster.call(2, first, new Call.Count())).visible()).isEqualTo(1);

    cluster.finish(cluster.call(2, first, new Call.StartTask(7, null, 0)));
    cluster.simulation.runFor(10_000);

    assertThat(cluster.finish(cluster.call(2, first, new Call.ListRedrives())).tasks())
        .extracting(Redrive::status)
        .containsExactly(Redrive.Status.COMPLETED);
    assertThat(cluster.drain(3, second)).containsExactly("poison");
  }

  @Test
  void policyThatRacedTheNewQueueIsMendedUnaided() {
    var second = createAgain();

    createSource();
    cluster.simulation.runFor(3_000);
    exhaustAMessage();

    assertThat(cluster.drain(3, second)).containsExactly("poison");
  }

  @Test
  void deletedDeadLetterQueueWhoseShardIsDownHoldsUpNoMessage() {
    createSource();
    var source = cluster.lookUp(2, "jobs");
    int down = TestCluster.shardOf(first);
    assertThat(TestCluster.shardOf(source)).isNotEqualTo(down);
    cluster.on(2, node -> node.directory().delete(ACCOUNT, "dead"));
    cluster.running().forEach(id -> cluster.starvePort(id, Ports.shard(down)));
    cluster.running().forEach(id -> cluster.starve(id, Groups.stream(down)));
    cluster.simulation.runFor(5_000);

    exhaustAMessage();

    assertThat(cluster.drain(2, source)).containsExactly("poison");
  }

  @Test
  @KnownBug("A change of visibility that meets its message's move to a dead-letter queue gets 503")
  void aFirstAttemptThatMeetsAMoveIsRefusedPlainly() {
    createSource();
    var source = cluster.lookUp(2, "jobs");
    cluster.send(2, source, "slow");
    var held =
        cluster
            .finish(cluster.call(2, source, new Call.Receive(1, 0, 0, 1, false)))
            .messages()
            .getFirst();
    var change = new Call.Change(new Receipt(held.sequence(), held.claim()), 60);
    cluster.send(2, source, "other");
    cluster.finish(cluster.call(2, source, new Call.Receive(1, 30, 0, 2, false)));

    var reply = cluster.finish(cluster.call(2, source, new Call.ChangeVisibility(List.of(change))));

    assertThat(reply.verdicts()).containsExactly(Reply.Verdict.STALE_RECEIPT);
  }

  private void leaveAWideSourceWithNoTargetAndAPartDown() {
    createSource();
    Queue wide =
        cluster.on(1, node -> node.directory().update(ACCOUNT, "jobs", old -> old.withWidth(2)));
    int down = wide.parts().getLast().shard();
    cluster.on(2, node -> node.directory().delete(ACCOUNT, "dead"));
    cluster.running().forEach(id -> cluster.starvePort(id, Ports.shard(down)));
  }
}
