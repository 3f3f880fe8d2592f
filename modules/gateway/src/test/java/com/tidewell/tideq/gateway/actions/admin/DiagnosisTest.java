package com.tidewell.tideq.gateway.actions.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.ClusterStatus;
import com.tidewell.tideq.api.Leftover;
import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.gateway.actions.admin.Diagnosis.Condition;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

class DiagnosisTest {
  private static final JsonMapper JSON =
      JsonMapper.builder().disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES).build();
  private static final String GROUP =
      """
      {"leader": 1, "replicas": [{"node": 1, "lag": 0}, {"node": 2, "lag": 7}, {"node": 3, "lag": 0}]}\
      """;

  private final ObjectNode status =
      JSON.readTree(
              """
              {"nodes": [{"id": 1, LIVE}, {"id": 2, LIVE}, {"id": 3, LIVE}],
               "catalog": GROUP,
               "shards": [{"shard": 0, "stream": GROUP, "state": GROUP, "joining": 0, "leaving": 0},
                          {"shard": 1, "stream": GROUP, "state": GROUP, "joining": 0, "leaving": 0}]}
              """
                  .replace("GROUP", GROUP)
                  .replace(
                      "LIVE", "\"up\": true, \"vitals\": {\"version\": 10, \"buildVersion\": 10}"))
          .asObject();

  @Test
  void aLittleLagIsNoProblem() {
    assertThat(problems()).isEmpty();
    assertThat(conditions()).containsOnly(Condition.SOUND);
  }

  @Test
  void aShardWithNoLeaderComesBeforeThoseThatLackAReplica() {
    status.withObject("/nodes/2").put("up", false);
    assertThat(problems().getFirst()).startsWith("Down: node 3. Every queue is still served");
    status.withObject("/shards/1/stream").put("leader", 0);

    assertThat(conditions()).containsExactly(Condition.SHORT, Condition.LEADERLESS);
    assertThat(conditions().reversed()).as("the order in which status lists them").isSorted();
    assertThat(problems())
        .noneMatch(problem -> problem.contains("still served"))
        .map(DiagnosisTest::headline)
        .containsExactly(
            "No leader, so calls fail: shard 1",
            "Down: node 3",
            "One more failure would stop: shards catalog, 0");
  }

  @Test
  void aShardWhoseOnlyFollowerHasNoRoomToCatchUpIsNotCalledServed() {
    status.withObject("/nodes/1").put("up", false);
    status.withObject("/nodes/2/vitals").put("diskFull", 1).put("diskShort", 1);
    status.withObject("/shards/0/stream/replicas/2").put("cutOff", true).put("lag", 500);

    assertThat(problems())
        .noneMatch(problem -> problem.contains("still served"))
        .map(DiagnosisTest::headline)
        .containsExactly(
            "Too few replicas take writes, so calls fail: shard 0",
            "Down: node 2",
            "Disk full: node 3",
            "One more failure would stop: shards catalog, 1");
  }

  @ParameterizedTest
  @CsvSource({
    "/nodes/2/vitals, diskFull",
    "/nodes/2/vitals, diskStalledMillis",
    "/shards/0, closedQueues"
  })
  void queuesThatRefuseCallsAreNotCalledServedThoughTheirShardsHaveLeaders(String of, String what) {
    status.withObject("/nodes/1").put("up", false);
    status.withObject(of).put(what, 6_000);

    assertThat(problems()).noneMatch(problem -> problem.contains("still served"));
  }

  @Test
  void aShardThatFitsOnNoNodeIsNamed() {
    status.withObject("/nodes/1").put("up", false);
    status.withObject("/shards/1").put("fitsNowhere", true);

    assertThat(problems())
        .map(DiagnosisTest::headline)
        .contains("No node has room for a new replica: shard 1");
  }

  @Test
  void missingAndLostBodiesAreToldApartAndHideNoOtherProblem() {
    status.withObject("/shards/0/stream/replicas/1").put("missingBodies", 2);
    status.withObject("/shards/1/stream/replicas/1").put("missingBodies", 1).put("lostBodies", 1);
    status.withObject("/shards/1/state/replicas/2").put("lag", 50_000);

    assertThat(problems())
        .map(DiagnosisTest::headline)
        .containsExactly(
            "A replica lacks message bodies: shard 0",
            "Message bodies are lost on every replica: shard 1",
            "A replica lags: shard 1");
  }

  @Test
  void lostBodiesAreNotGivenUpWhileANodeThatMayHaveThemIsDown() {
    status.withObject("/shards/1/stream/replicas/1").put("missingBodies", 1).put("lostBodies", 1);
    assertThat(problems().getLast()).contains("delete-lost");

    status.withArray("/nodes").addObject().put("id", 4).put("up", false).putObject("vitals");

    assertThat(problems().getLast()).contains("may still have them").doesNotContain("delete-lost");
  }

  @Test
  void twoReplicasWithNoVoteAreNotSaidToBeEnough() {
    status.withObject("/nodes/0").put("up", false);
    status.withObject("/shards/1/stream").put("leader", 0);
    assertThat(problems().getFirst()).contains("Bring two replicas");

    status.withObject("/shards/1/stream/replicas/1").put("learner", true);
    status.withObject("/shards/1/stream/replicas/2").put("learner", true);

    assertThat(problems().getFirst()).contains("no vote").doesNotContain("two replicas");
  }

  @Test
  void aNodeThatLostItsVoteInAnAcceptedLossIsNotSimplyToBeStarted() {
    status.withObject("/nodes/2").put("up", false);
    status.withObject("/shards/1/stream/replicas/2").put("learner", true);
    assertThat(problems().getFirst()).contains("node 3", "never").doesNotContain("start it again");

    status.withObject("/shards/1").put("joining", 3);

    assertThat(problems().getFirst()).contains("node 3", "start it again");
  }

  @Test
  void groupsThatAreShortOfVotersAreNamedThoughEveryNodeIsUp() {
    status.withObject("/catalog/replicas/2").put("learner", true);
    status.withArray("/shards/0/state/replicas").remove(2);
    status.withObject("/shards/1/stream/replicas/1").put("learner", true);
    status.withObject("/shards/1/stream/replicas/2").put("learner", true);
    var diagnosis = inZones("", "", "");

    assertThat(diagnosis.problems())
        .map(DiagnosisTest::headline)
        .containsExactly(
            "Only one replica votes, so sends fail: shard 1", "Short of voters: shards catalog, 0");
    assertThat(parsed().shards()).map(diagnosis::of).containsOnly(Condition.FEW_VOTERS);
  }

  @Test
  void aClusterOfOneNodeIsShortOfVotersOnlyOnceAnotherHasJoined() {
    for (var group : List.of("/catalog", "/shards/0/stream", "/shards/0/state"))
      status.withArray(group + "/replicas").removeAll().addObject().put("node", 1);
    status.withArray("/shards").remove(1);
    assertThat(inZones("").problems()).isEmpty();

    status.withObject("/shards/0").put("joining", 2);
    status.withArray("/shards/0/stream/replicas").addObject().put("node", 2).put("learner", true);

    assertThat(inZones("", "").problems())
        .map(DiagnosisTest::headline)
        .containsExactly("Short of voters: shards catalog, 0");
  }

  @Test
  void lagIsAProblemUnlessTheReplicaIsStillJoining() {
    status.withObject("/shards/0/stream/replicas/2").put("lag", 50_000);
    assertThat(problems()).singleElement().asString().startsWith("A replica lags: shard 0.");

    status.withObject("/shards/0").put("joining", 3);
    assertThat(problems()).isEmpty();
    assertThat(conditions()).containsExactly(Condition.MOVING, Condition.SOUND);
  }

  @Test
  void aReplicaThatIsCutOffOrOverdueIsAProblemHoweverSmallItsLag() {
    status.withObject("/shards/0/stream/replicas/2").put("cutOff", true);
    status.withObject("/shards/1/state/replicas/1").put("overdue", true);
    status.withObject("/nodes/2").put("outOfReach", true);

    assertThat(problems())
        .map(DiagnosisTest::headline)
        .containsExactly(
            "Up, but out of reach of the node that was asked: node 3",
            "A replica is cut off from its leader: shard 0",
            "One more failure would stop: shard 0",
            "A replica lags: shard 1");
  }

  @Test
  void aRecoveryIsAProblemUntilItIsOver() {
    status.withObject("/shards/1").put("closedQueues", 2);

    assertThat(problems())
        .map(DiagnosisTest::headline)
        .containsExactly("Queues refuse calls while their shard recovers from a loss: shard 1");
  }

  @Test
  void aRebootBesideADeadNodeNamesTheCommandThatEndsTheWait() {
    rebootNode1BesideADeadNode3();

    assertThat(problems().getFirst()).contains(": node 1.", "'tideq nodes vouch ID'");
    assertThat(problems().get(1)).startsWith("No leader until those disks count");
    assertThat(problems()).noneMatch(problem -> problem.contains("shard accept-loss"));
  }

  @Test
  void nobodyIsAdvisedToVouchForADiskThatHasGoneBackOrThatWouldNotHelp() {
    rebootNode1BesideADeadNode3();
    status.withObject("/nodes/0/vitals").put("diskWentBack", 1);
    assertThat(problems().getFirst()).startsWith("Shards wait, since a disk has gone back");
    assertThat(problems()).noneMatch(problem -> problem.contains("vouch"));

    status.withObject("/nodes/0/vitals").remove("diskWentBack");
    status.withObject("/nodes/1").put("up", false);
    assertThat(problems()).noneMatch(problem -> problem.contains("vouch"));
  }

  private void rebootNode1BesideADeadNode3() {
    status.withObject("/nodes/2").put("up", false);
    status.withObject("/nodes/0/vitals").put("unprovenReplicas", 1);
    for (var group : List.of("/shards/1/stream", "/shards/1/state"))
      status.withObject(group).put("leader", 0).withObject("/replicas/0").put("suspect", true);
  }

  @Test
  void aFullDiskNamesItsNode() {
    status.withObject("/nodes/1/vitals").put("diskFull", 1).put("diskShort", 1);

    assertThat(problems()).singleElement().asString().startsWith("Disk full: node 2.");
  }

  @ParameterizedTest
  @CsvSource({
    "diskShort, 1, Disk nearly full: node 2. The tenants that hold the most",
    "dedupPercent, 70, Memory for dedup keys is nearly spent: node 2.",
    "enginePercent, 70, Memory for messages in flight is nearly spent: node 2.",
    "catalogPercent, 70, Memory for the catalog is nearly spent: node 2.",
    "recentServerErrors, 10, Calls have failed in the last 10 s: node 2.",
    "notReady, 1, Not ready: node 2.",
    "diskStalledMillis, 5000, Disk stalls: node 2.",
    "damagedSegments, 1, Damage in the log is not yet repaired: node 2."
  })
  void whateverMakesANodeRefuseIsAProblemThoughEveryShardIsLed(
      String vital, int level, String words) {
    status.withObject("/nodes/1/vitals").put(vital, level - 1);
    assertThat(problems()).isEmpty();

    status.withObject("/nodes/1/vitals").put(vital, level);
    assertThat(problems()).singleElement().asString().startsWith(words);
  }

  @Test
  void zonesThatWouldNotOutliveTheLossOfOneAreWarnedOf() {
    assertThat(inZones("a", "b", "c").warnings()).isEmpty();
    assertThat(inZones("a", "a", "a").warnings()).isEmpty();
    assertThat(inZones("1", "11", "21").warnings()).isEmpty();

    assertThat(inZones("a", "b", "a").warnings())
        .map(DiagnosisTest::headline)
        .containsExactly("The loss of one zone would stop: shards catalog, 0, 1");
    assertThat(inZones("a", "b", "eu-west-1b").warnings())
        .singleElement()
        .asString()
        .startsWith("Zones 'b' and 'eu-west-1b' may be one");
  }

  @Test
  void oldWorkIsAWarningThatNamesItsShards() {
    int leader = status.at("/shards/0/state/leader").asInt();
    status.withObject("/nodes/" + (leader - 1) + "/vitals").put(Leftover.TASKS.vital(0), 1);

    assertThat(inZones().warnings())
        .map(DiagnosisTest::headline)
        .containsExactly("Old tasks, from before format 8, are not finished: shard 0");
    assertThat(problems()).isEmpty();
  }

  @Test
  void anUnfinishedUpgradeIsAWarningThatSaysWhatIsLeft() {
    status.path("nodes").forEach(node -> node.withObject("/vitals").put("version", 9));
    assertThat(inZones().warnings())
        .singleElement()
        .asString()
        .startsWith("The upgrade is not finalized");

    status.withObject("/nodes/2/vitals").put("buildVersion", 9);
    assertThat(inZones().warnings())
        .map(DiagnosisTest::headline)
        .containsExactly("Still on the last release: node 3");
    assertThat(problems()).isEmpty();
  }

  @Test
  void theRemedyForALostHostNamesTheZone() {
    status.withObject("/nodes/2").put("up", false);

    assertThat(problems().getFirst()).contains("--replaces ID", "--zone");
  }

  private List<String> problems() {
    return inZones().problems();
  }

  private List<Condition> conditions() {
    return parsed().shards().stream().map(inZones()::of).toList();
  }

  private Diagnosis inZones(String... zones) {
    var members =
        IntStream.range(0, zones.length)
            .mapToObj(i -> new Member(i + 1, "", "", zones[i], "", Member.Role.ACTIVE));
    return new Diagnosis(parsed(), members.toList(), List.of(), 0);
  }

  private ClusterStatus parsed() {
    return JSON.treeToValue(status, ClusterStatus.class);
  }

  private static String headline(String problem) {
    return problem.substring(0, problem.indexOf('.'));
  }
}
