package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.class)
class QueueCommandTest {
  @Test
  void aPolicyThatDeniesEverythingIsSetAndTakenAwayAgain(Tenant tenant) throws Exception {
    String url = tenant.createQueue("jobs");
    String denial =
        "{\"Statement\":[{\"Effect\":\"Deny\",\"Principal\":\"*\",\"Action\":\"sqs:*\",\"Resource\":\"*\"}]}";

    for (String policy : List.of(denial, "")) {
      Program.run(
              tenant.commandEnvironment(),
              "",
              List.of(
                  DevCluster.LAUNCHER, "queue", "set", "jobs", "--attribute", "Policy=" + policy))
          .succeeds();

      assertThat(tenant.errorOf("ReceiveMessage", Map.of("QueueUrl", url)).isEmpty())
          .isEqualTo(policy.isEmpty());
    }
  }

  @Test
  void anotherDeadLetterQueueKeepsTheNumberOfDeliveries(Tenant tenant) throws Exception {
    tenant.createQueue("failed");
    tenant.createQueue("parked");
    String url = tenant.createQueue("jobs", "RedrivePolicy", tenant.redrivePolicy("failed", 50));

    Program.run(
            tenant.commandEnvironment(),
            "",
            List.of(DevCluster.LAUNCHER, "queue", "set", "jobs", "--dead-letter", "parked"))
        .succeeds();

    assertThat(tenant.attributes(url).get("RedrivePolicy"))
        .contains(":parked")
        .containsPattern("maxReceiveCount\\W+50");
  }
}
