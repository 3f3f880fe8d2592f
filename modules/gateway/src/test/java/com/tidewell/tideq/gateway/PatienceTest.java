package com.tidewell.tideq.gateway;

import static com.tidewell.tideq.gateway.SdkRequests.JOBS;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.CallLimits;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The steps of a purge or a change share one wait for a majority. */
class PatienceTest {
  private final TestNode node = new TestNode();

  @BeforeEach
  void createQueues() {
    node.call("CreateQueue", "{'QueueName':'jobs'}");
    node.call("CreateQueue", "{'QueueName':'wide','Attributes':{'Width':'2'}}");
  }

  @Test
  void aWidePurgeWhoseStepsAreSlowGetsIts503After10Seconds() {
    node.shards.holdingCounts = true;
    node.shards.holding = true;
    var socket = node.connect().write(node.request("PurgeQueue", "{'QueueUrl':'wide'}"));
    node.loop.runFor(6_000);
    answerLatestPurge();
    node.loop.runFor(3_900);
    assertThat(socket.read()).isNull();

    node.loop.runFor(200);

    assertThat(socket.read()).isNotNull().extracting(Answer::status).isEqualTo(503);
    answerLatestPurge();
    node.loop.runFor(1_000);
    assertThat(node.shards.callsOf(Call.Purge.class)).as("it begins no further step").hasSize(2);
  }

  @Test
  void aDeletionsWaitForItsCountComesOffItsTimeInTheCatalog() {
    node.shards.holdingCounts = true;
    long startMillis = node.loop.clusterClock().nowMillis();

    node.connect().write(node.request("DeleteQueue", JOBS));
    node.loop.runFor(1_000);

    assertThat(node.catalog.stamps.getLast().dueMillis())
        .isEqualTo(startMillis + CallLimits.PATIENCE_MILLIS);
  }

  private void answerLatestPurge() {
    long attempt = node.shards.callsOf(Call.Purge.class).getFirst().key().attempt();
    node.shards.held.getLast().complete(new Reply.Purged(Reply.Purged.Standing.OWN, attempt));
  }
}
