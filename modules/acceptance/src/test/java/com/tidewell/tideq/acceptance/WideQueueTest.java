package com.tidewell.tideq.acceptance;

import static com.tidewell.tideq.acceptance.Tenant.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import software.amazon.awssdk.services.sqs.model.SendMessageBatchRequestEntry;

@ExtendWith(SharedCluster.class)
class WideQueueTest {
  private static List<String> sendBatches(Tenant tenant, String url, int batches) {
    var ids = new ArrayList<String>();
    for (int batch = 0; batch < batches; batch++) {
      var entries =
          IntStream.range(10 * batch, 10 * batch + 10)
              .mapToObj(i ->
                  SendMessageBatchRequestEntry.builder()
                      .id("e" + i)
                      .messageBody("m" + i)
                      .messageDeduplicationId("d" + i)
                      .build())
              .toList();
      tenant
          .sqs()
          .sendMessageBatch(r -> r.queueUrl(url).entries(entries))
          .successful()
          .forEach(sent -> ids.add(sent.messageId()));
    }
    return ids;
  }

  @Test
  void dedupIdsAndReceiptsOutliveAWideningAndEveryMessageComesOnce(Tenant tenant) {
    String url = tenant.createQueue("pings");
    var before = sendBatches(tenant, url, 2);
    var held = tenant.take(url);

    tenant.set(url, "Width", "4");
    var after = sendBatches(tenant, url, 5);
    tenant.delete(url, held);

    assertThat(after).startsWith(before.toArray(String[]::new));
    assertThat(tenant.counts(url)).containsExactly(49, 0, 0);
    var received = new ArrayList<>(List.of(held.messageId()));
    for (var some = tenant.receive(url); !some.isEmpty(); some = tenant.receive(url)) {
      for (var message : some) {
        received.add(message.messageId());
        tenant.delete(url, message);
      }
    }
    assertThat(received).containsExactlyInAnyOrderElementsOf(after).hasSize(50);
  }

  @Test
  void aPurgeEmptiesEveryPart(Tenant tenant) {
    String url = tenant.createQueue("pings", "Width", "3");
    tenant.set(url, "Width", "6");
    sendBatches(tenant, url, 4);

    tenant.sqs().purgeQueue(r -> r.queueUrl(url));

    assertThat(tenant.counts(url)).containsExactly(0, 0, 0);
  }

  @Test
  void aLongPollGetsAMessageThatBecomesVisibleInAnyPart(Tenant tenant) {
    String url = tenant.createQueue("pings", "Width", "8", "DelaySeconds", "1");

    for (int i = 0; i < 3; i++) {
      String id = tenant.send(url, "ping");

      assertThat(tenant.take(url).messageId()).isEqualTo(id);
    }
  }

  @Test
  void aMoveTaskDrainsEveryPart(Tenant tenant) throws InterruptedException {
    String dead = tenant.createQueue("dead", "Width", "4");
    String jobs = tenant.createQueue("jobs", "RedrivePolicy", tenant.redrivePolicy("dead", 1));
    sendBatches(tenant, dead, 4);

    tenant
        .sqs()
        .startMessageMoveTask(
            r -> r.sourceArn(tenant.arn("dead")).destinationArn(tenant.arn("jobs")));
    DevCluster.await(
        "the task is complete", () -> tenant.latestMoveTask("dead").status().equals("COMPLETED"));

    assertThat(tenant.latestMoveTask("dead").approximateNumberOfMessagesMoved()).isEqualTo(40);
    assertThat(tenant.counts(dead)).containsExactly(0, 0, 0);
    assertThat(tenant.counts(jobs)).containsExactly(40, 0, 0);
  }

  @Test
  void aWidthOnlyRisesAndOnlyOnAStandardQueue(Tenant tenant) {
    String url = tenant.createQueue("pings", "Width", "3");

    assertRefused("InvalidAttributeValue", () -> tenant.set(url, "Width", "2"));
    assertRefused("InvalidAttributeValue", () -> tenant.set(url, "Width", "65"));
    assertRefused("InvalidAttributeValue", () -> tenant.createQueue("routes.fifo", "Width", "2"));
    assertRefused("QueueAlreadyExists", () -> tenant.createQueue("pings", "Width", "2"));
    assertThat(tenant.attributes(url)).containsEntry("Width", "3");
  }
}
