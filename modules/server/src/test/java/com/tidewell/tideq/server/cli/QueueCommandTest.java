package com.tidewell.tideq.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class QueueCommandTest {
  @Test
  void anAgeThatIsLeftOutIsNotListedAsZero() {
    String answer =
        """
        {"Queues": [
          {"Name": "known", "Attributes":
            {"ApproximateNumberOfMessages": "3", "ApproximateAgeOfOldestMessage": "7"}},
          {"Name": "unknown", "Attributes": {"ApproximateNumberOfMessages": "4"}}]}
        """;

    var rows = QueueCommand.table(JsonMapper.shared().readTree(answer)).toString().lines().toList();

    assertThat(rows.get(1)).matches("known +3 .* 7 ?s");
    assertThat(rows.get(2)).matches("unknown +4 .* -");
  }
}
