package com.tidewell.tideq.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class RestoreReportTest {
  @Test
  void everyRemarkOnGrantsIsShownHoweverManyTenantsComeFirst() {
    var outcomes = new ArrayList<JsonNode>();
    for (int i = 0; i < 62; i++) outcomes.add(restored("", "It is suspended."));
    for (int i = 0; i < 70; i++) outcomes.add(restored("q" + i, "It is shared with 8."));

    String report = new RestoreReport("Monday", false, outcomes, 0, List.of()).toString();

    assertThat(report.lines().filter(line -> line.contains("It is shared"))).hasSize(70);
    assertThat(report).contains("--json lists 12 more.");
  }

  private static JsonNode restored(String queue, String remark) {
    return JsonMapper.shared()
        .valueToTree(
            Map.of("tenant", "acme", "queue", queue, "result", "RESTORED", "remark", remark));
  }
}
