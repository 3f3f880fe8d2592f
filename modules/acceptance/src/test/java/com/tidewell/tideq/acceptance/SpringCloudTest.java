package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.awspring.cloud.sqs.listener.SqsMessageListenerContainer;
import io.awspring.cloud.sqs.operations.SqsTemplate;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.sqs.SqsAsyncClient;

/** Spring Cloud AWS, which also stands for the asynchronous client of the SDK. */
@ExtendWith(SharedCluster.class)
class SpringCloudTest {
  @ParameterizedTest
  @ValueSource(strings = {"jobs", "jobs.fifo"})
  void aListenerGetsWhatATemplateSendsAndAcknowledgesIt(String queue, Tenant tenant)
      throws InterruptedException {
    String url = tenant.createQueue(queue);
    var sent = IntStream.range(0, 25).mapToObj(i -> "job " + i).toList();
    var heard = new ConcurrentLinkedQueue<String>();

    try (var sqs = asyncClient(tenant)) {
      var template = SqsTemplate.newSyncTemplate(sqs);
      sent.forEach(body -> template.send(queue, body));
      var container =
          SqsMessageListenerContainer.<String>builder()
              .sqsAsyncClient(sqs)
              .queueNames(queue)
              .configure(options -> options.pollTimeout(Duration.ofSeconds(1)))
              .messageListener(message -> heard.add(message.getPayload()))
              .build();
      container.start();
      try {
        DevCluster.await("the queue is empty", () -> tenant.counts(url).equals(List.of(0, 0, 0)));
      } finally {
        container.stop();
      }
    }

    assertThat(heard).containsExactlyInAnyOrderElementsOf(sent);
  }

  private static SqsAsyncClient asyncClient(Tenant tenant) {
    var key =
        AwsBasicCredentials.create(
            tenant.credentials().accessKey(), tenant.credentials().secretKey());
    return SqsAsyncClient.builder()
        .endpointOverride(tenant.endpoints().getFirst())
        .region(Region.US_EAST_1)
        .credentialsProvider(StaticCredentialsProvider.create(key))
        .build();
  }
}
