package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.ClusterVersion;
import org.junit.jupiter.api.Test;

class TopicGateTest {
  @Test
  void thereAreNoTopicsUntilTheUpgradeIsFinalized() {
    var node = TestNode.unfinalized();
    node.service = "sns";

    assertThat(node.query("Action=CreateTopic&Name=invoices").body())
        .contains(ClusterVersion.REMEDY);
    assertThat(
            node.query("Action=Publish&TopicArn=arn:aws:sns::000000000001:invoices&Message=a")
                .body())
        .contains(ClusterVersion.REMEDY);
  }
}
