package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import org.junit.jupiter.api.Test;

class HistoryGateTest {
  @Test
  void noShardIsAskedForHistoryBeforeTheEndOfTheUpgrade() {
    var node = TestNode.unfinalized();
    node.call("CreateQueue", "{'QueueName':'jobs'}");

    assertThat(node.call("GetQueueHistory", "{'QueueUrl':'jobs'}").body())
        .contains("tideq upgrade finalize");
    assertThat(node.shards.calls).noneMatch(Call.ReadHistory.class::isInstance);
  }
}
