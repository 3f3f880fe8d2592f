package com.tidewell.tideq.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

class DiagnosisTest {
  private static final String GROUP =
      """
      {"leader": 1, "replicas": [{"node": 1, "lag": 0}, {"node": 2, "lag": 7}, {"node": 3, "lag": 0}]}\
      """;

  private final ObjectNode status =
      JsonMapper.shared()
          .readTree(
              """
              {"nodes": [{"id": 1, "up": true}, {"id": 2, "up": true}, {"id": 3, "up": true}],
               "catalog": GROUP,
               "shards": [{"shard": 0, "stream": GROUP, "state": GROUP, "joining": 0, "leaving": 0},
                          {"shard": 1, "stream": GROUP, "state": GROUP, "joining": 0, "leaving": 0}]}
              """
                  .replace("GROUP", GROUP))
          .asObject();

  @Test
  void aLittleLagIsNoProblem() {
    assertThat(new Diagnosis(status).problems()).isEmpty();
    assertThat(new Diagnosis(status).notableShards()).isEmpty();
  }

  @Test
  void aShardWithNoLeaderComesBeforeThoseThatLackAReplica() {
    status.withObject("/nodes/2").put("up", false);
    status.withObject("/shards/1/stream").put("leader", 0);

    var diagnosis = new Diagnosis(status);

    assertThat(diagnosis.notableShards())
        .map(Diagnosis.Shard::name)
        .containsExactly("1", "catalog", "0");
    assertThat(diagnosis.problems())
        .map(problem -> problem.substring(0, problem.indexOf('.')))
        .containsExactly(
            "No leader, so calls fail: shard 1",
            "Down: node 3",
            "One more failure would stop: shards catalog, 0");
  }

  @Test
  void missingAndLostBodiesAreToldApartAndHideNoOtherProblem() {
    status.withObject("/shards/0/stream/replicas/1").put("missingBodies", 2);
    status.withObject("/shards/1/stream/replicas/1").put("missingBodies", 1).put("lostBodies", 1);
    status.withObject("/shards/1/state/replicas/2").put("lag", 50_000);

    assertThat(new Diagnosis(status).problems())
        .map(problem -> problem.substring(0, problem.indexOf('.')))
        .containsExactly(
            "A replica lacks message bodies: shard 0",
            "Message bodies are lost on every replica: shard 1",
            "A replica lags: shard 1");
  }

  @Test
  void lagIsAProblemUnlessTheReplicaIsStillJoining() {
    status.withObject("/shards/0/stream/replicas/2").put("lag", 50_000);
    assertThat(new Diagnosis(status).problems())
        .singleElement()
        .asString()
        .startsWith("A replica lags: shard 0.");

    status.withObject("/shards/0").put("joining", 3);
    assertThat(new Diagnosis(status).problems()).isEmpty();
    assertThat(new Diagnosis(status).notableShards())
        .map(Diagnosis.Shard::name)
        .containsExactly("0");
  }

  @Test
  void aFullDiskNamesItsNode() {
    status.withObject("/nodes/1/vitals").put("diskFull", 1).put("diskShort", 1);

    assertThat(new Diagnosis(status).problems())
        .singleElement()
        .asString()
        .startsWith("Disk full: node 2.");
  }

  @Test
  void aNearlyFullDiskSaysWhoMayBeRefused() {
    status.withObject("/nodes/1/vitals").put("diskShort", 1);

    assertThat(new Diagnosis(status).problems())
        .singleElement()
        .asString()
        .startsWith("Disk nearly full: node 2. The tenants that hold the most");
  }
}
