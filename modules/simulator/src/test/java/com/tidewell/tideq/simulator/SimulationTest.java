package com.tidewell.tideq.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.cluster.control.PlacementController;
import com.tidewell.tideq.simulator.clients.Workload;
import com.tidewell.tideq.simulator.faults.MajorityLoss;
import com.tidewell.tideq.simulator.world.Shape;
import com.tidewell.tideq.simulator.world.SimStore;
import com.tidewell.tideq.simulator.world.World;
import java.io.IOException;
import java.util.ArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.slf4j.LoggerFactory;

class SimulationTest {
  @Test
  void promisesHoldForAThousandSeeds() {
    assertThat(passing(1, 1_000).tally())
        .as("the rare paths that the seeds must reach")
        .containsKeys(
            "bytes evacuated",
            "bodies silently damaged",
            "copies of bodies read",
            "cold reads",
            "catch-ups on short disks",
            "crashes during recovery",
            "losses of data",
            "refused DISK_FULL",
            "Delete REFUSED",
            "ChangeVisibility REFUSED_IN_DOUBT",
            "long suspensions",
            "Purge OK",
            "sends under a shared ID",
            "sends refused as overtaken",
            "repeated sends found once",
            "empty receives judged",
            "redeliveries handed back",
            "purges repeated with no ID",
            "deletions retried late",
            "redriven deliveries",
            "messages seen to expire");
  }

  @Test
  void promisesHoldWhileAQueueIsWidened() {
    assertThat(passing(Workload.FIRST_WIDE_SEED, 200).tally()).containsKey("widenings");
  }

  @Test
  void noLateCallSlipsPastAWidening() {
    assertThat(passing(Workload.FIRST_WIDE_SEED + Workload.FIRST_LATE_SEED, 50).tally())
        .containsKey("look-ups spared");
  }

  @Test
  void promisesHoldBesideATenantThatHoardsLeases() {
    assertThat(passing(Workload.FIRST_HOARDING_SEED, 50).tally())
        .containsKey("refused MEMORY_SHARE_SPENT");
  }

  @Test
  void noRetryReachesALaterTenantOfItsName() {
    assertThat(passing(Workload.FIRST_OPERATED_SEED, 40).tally())
        .containsKey("refused NO_SUCH_TENANT");
  }

  @Test
  void promisesHoldWithFairQueuesAndLongDelays() {
    assertThat(passing(Workload.FIRST_WIDE_SEED + Workload.FIRST_GROUPED_SEED, 60).tally())
        .containsKeys("quiet groups served", "long delays");
  }

  @Test
  void promisesHoldBesideATenantThatFloods() {
    assertThat(passing(Workload.FIRST_FLOODING_SEED, 50).tally())
        .containsKeys(
            "floods that ended waiting for turns",
            "floods that ended short of credit",
            "sends of a flood refused");
  }

  @Test
  void anAcceptedLossKeepsWhatItsSurvivorsHave() {
    var tally = passing(MajorityLoss.FIRST_SEED, 100).tally();
    assertThat(tally)
        .containsKeys(
            "lost catalogs", "lost shards", "orphans", "redriven deliveries", "moves under a loss");

    // Few stories have a shard with two survivors, and any change of the code shifts them.
    String rare = "bodies rotten on a survivor";
    for (int done = 100; done < 500 && !tally.containsKey(rare); done += 50)
      tally = passing(MajorityLoss.FIRST_SEED + done, 50).tally();
    assertThat(tally).containsKey(rare);
  }

  @Test
  void promisesHoldBeforeAndWhileAnUpgradeIsFinalized() {
    assertThat(passing(Shape.FIRST_UPGRADED_SEED, 100).tally()).containsKey("finalizations");
    assertThat(passing(Shape.FIRST_UPGRADED_TOPIC_SEED, 60).tally()).containsKey("finalizations");
  }

  @Test
  void topicsDeliverOnceToEachSubscriber() {
    assertThat(passing(Shape.FIRST_TOPIC_SEED, 100).tally())
        .containsKeys(
            "copies owed to subscribers", "copies owed through a loss", "subscribers made anew");
  }

  @Test
  void promisesHoldWhileMessagesAreFoundAndRemovedById() {
    assertThat(passing(Workload.FIRST_REMOVING_SEED + Workload.FIRST_GROUPED_SEED, 60).tally())
        .containsKeys(
            "removals of DELAYED: DONE", "removals of VISIBLE: CHANGED", "redrives by ID: DONE");
  }

  @Test
  void everyCutOfABackupHasEachMessageOnce() {
    assertThat(passing(Shape.FIRST_TOPIC_SEED + SimStore.FIRST_SEED, 20).tally())
        .containsKeys("messages found in cuts", "copies found in cuts", "runs reclaimed");
    assertThat(passing(Workload.FIRST_WIDE_SEED + SimStore.FIRST_SEED, 20).tally())
        .containsKeys("messages found in cuts", "redriven deliveries", "Purge OK");
  }

  @Test
  void promisesHoldWhileShardsChangeCells() {
    var _ = passing(Shape.FIRST_DIVIDED_SEED, 30);
  }

  @Test
  void promisesHoldWhileLeadsAndReplicasFollowTheLoad() {
    var decisions = new ListAppender<ILoggingEvent>();
    decisions.start();
    var controller = (Logger) LoggerFactory.getLogger(PlacementController.class);
    controller.setLevel(Level.INFO);
    controller.addAppender(decisions);
    try {
      passing(Shape.FIRST_WEIGHED_SEED, 100);
    } finally {
      controller.setLevel(null);
      controller.detachAppender(decisions);
    }

    assertThat(decisions.list).anyMatch(event -> event.getMessage().startsWith("New weights"));
  }

  @ParameterizedTest
  @MethodSource("seedsThatOnceFailed")
  void seedThatOnceFailedPasses(long seed) {
    assertThat(Run.of(seed).failure()).isNull();
  }

  @Test
  void survivorsOldDiskLeavesItsRebuiltPeersServing() {
    assertThat(Run.of(3_520_279).failure()).isNull();
  }

  static Stream<Long> seedsThatOnceFailed() throws IOException {
    return Resources.readLines(Resources.getResource("failed-seeds.txt"), UTF_8).stream()
        .filter(line -> !line.isBlank() && !line.startsWith("#"))
        .flatMap(line -> Splitter.on(' ').splitToStream(line))
        .map(Long::valueOf);
  }

  @Test
  void tracingASeedDoesNotChangeIt() {
    var lines = new ArrayList<String>();

    var traced = Run.in(new World(7, lines::add));

    assertThat(traced).isEqualTo(Run.of(7));
    assertThat(lines).anyMatch(line -> line.contains("leads group"));
  }

  /** Runs that many seeds, none of which may fail. */
  @CanIgnoreReturnValue
  private static Sweep passing(long firstSeed, int count) {
    var sweep = new Sweep(10, _ -> {});
    sweep.run(firstSeed, firstSeed + count - 1, Runtime.getRuntime().availableProcessors());
    assertThat(sweep.failures().stream().map(Report::headline))
        .as("replay with bin/simulate --seed N")
        .isEmpty();
    return sweep;
  }
}
