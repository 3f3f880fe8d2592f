package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.class)
class FindingTest {
  @Test
  void oneDeadLetterIsFoundAndRedrivenAndAnotherMessageRemoved(Tenant tenant) throws Exception {
    String failed = tenant.createQueue("failed");
    String jobs = tenant.createQueue("jobs", "RedrivePolicy", tenant.redrivePolicy("failed", 1));
    tenant.deadLetter(jobs, failed, "order A-1742");
    String straight = tenant.send(failed, "order B-9");

    var found = tideq(tenant, "search", "failed", "A-1742", "--json").json();
    assertThat(found.path("Messages")).hasSize(1);
    assertThat(found.path("SearchedCount").asInt()).isEqualTo(2);
    String id = found.at("/Messages/0/MessageId").asString();
    tideq(tenant, "redrive", "failed", "--id", id, "--yes").succeeds();
    var held = tenant.take(jobs);
    assertThat(held.body()).isEqualTo("order A-1742");

    assertThat(tideq(tenant, "remove", "jobs", held.messageId(), "--yes").fails())
        .contains("in flight");
    assertThat(tideq(tenant, "redrive", "failed", "--id", straight, "--yes").fails())
        .contains("needs a destination");
    tideq(tenant, "remove", "failed", straight, "--yes").succeeds();
    assertThat(tenant.counts(failed)).containsExactly(0, 0, 0);
  }

  @Test
  void aSearchCoversEveryPartOfAWideQueueAndATopicsCopies(Tenant tenant) throws Exception {
    String url = tenant.createQueue("wide", "Width", "4");
    for (int i = 0; i < 40; i++) tenant.send(url, "load " + i);
    try (var app = new Publisher(tenant)) {
      app.subscribe(app.createTopic("loads"), "wide");
    }
    tideq(tenant, "publish", "loads", "load 300").succeeds();
    DevCluster.await("the copy arrives", () -> tenant.counts(url).getFirst() == 41);

    var found = tideq(tenant, "search", "wide", "load 3", "--json").json();
    assertThat(found.path("Messages")).hasSize(12);
    assertThat(found.path("SearchedCount").asInt()).isEqualTo(41);
  }

  @Test
  void aRevisionWorksOnlyForItsOwnMessageAndUntilThatIsReceived(Tenant tenant, Tenant other) {
    String url = tenant.createQueue("jobs");
    other.createQueue("jobs");
    var request = asRead(tenant, tenant.send(url, "first"));
    var swapped = new HashMap<>(request);
    swapped.put("MessageId", tenant.send(url, "second"));

    assertThat(tenant.errorOf("DeleteMessageById", swapped)).startsWith("InvalidParameterValue");
    assertThat(other.errorOf("DeleteMessageById", request)).startsWith("InvalidParameterValue");
    var held = tenant.take(url);
    assertThat(tenant.errorOf("DeleteMessageById", request)).isEqualTo("MessageChanged");
    assertThat(asRead(tenant, held.messageId())).containsEntry("Revision", "");
  }

  @Test
  void aPolicyThatDeniesPurgesAndMoveTasksDeniesThemForOneMessageToo(Tenant tenant) {
    String policy =
        """
        {"Statement": [{"Effect": "Deny", "Principal": "*",
          "Action": ["sqs:PurgeQueue", "sqs:StartMessageMoveTask"]}]}
        """;
    var request = asRead(tenant, tenant.send(tenant.createQueue("jobs", "Policy", policy), "m"));

    assertThat(tenant.errorOf("DeleteMessageById", request)).isEqualTo("AccessDenied");
    assertThat(tenant.errorOf("RedriveMessageById", request)).isEqualTo("AccessDenied");
  }

  private static Map<String, String> asRead(Tenant tenant, String id) {
    var request = new HashMap<>(Map.of("QueueUrl", "jobs", "MessageId", id));
    request.put(
        "Revision", tenant.call("GetMessage", request).at("/Message/Revision").asString(""));
    return request;
  }

  private static Program tideq(Tenant tenant, Object... arguments) throws Exception {
    return Program.run(
        tenant.commandEnvironment(), "", Lists.asList(DevCluster.LAUNCHER, arguments));
  }
}
