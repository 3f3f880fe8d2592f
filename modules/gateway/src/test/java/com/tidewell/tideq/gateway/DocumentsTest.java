package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.gateway.settings.QueueAttributes;
import com.tidewell.tideq.gateway.settings.SettingsEditor;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Attributes that are JSON documents, as callers in different regions write them. */
class DocumentsTest {
  private static final String REDRIVE = "{'deadLetterTargetArn':'ARN:dead','maxReceiveCount':3}";

  private final TestNode node = new TestNode();

  DocumentsTest() {
    node.call("CreateQueue", "{'QueueName':'dead'}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "RedrivePolicy | " + REDRIVE + " | 3 | 4",
        "RedriveAllowPolicy | {'redrivePermission':'byQueue','sourceQueueArns':['ARN:a']} | :a | :b",
        "Policy | {'Statement':{'Effect':'Allow','Principal':{'AWS':'000000000001'},"
            + "'Action':'*','Resource':'ARN:jobs'}} | 01' | 02'"
      })
  void aQueueIsDeclaredAgainWhateverTheRegionAndSpacing(
      String attribute, String document, String value, String otherValue) {
    assertThat(create(attribute, document, "us-east-1").code()).isEmpty();

    assertThat(create(attribute, document.replace(",", ", "), "eu-west-1").code()).isEmpty();
    assertThat(create(attribute, document.replace(value, otherValue), "us-east-1").code())
        .isEqualTo("QueueAlreadyExists");
  }

  @Test
  void aTargetIsShownAsItsOwnArnIs() {
    create("RedrivePolicy", REDRIVE, "ap-south-1");

    var answer = node.call("GetQueueAttributes", "{'QueueUrl':'jobs','AttributeNames':['All']}");

    assertThat(answer.body()).contains(":dead").doesNotContain("ap-south-1");
  }

  @Test
  void aSourceIsDeclaredWhileItsTargetsShardIsDown() {
    node.shards.holding = true;

    assertThat(create("RedrivePolicy", REDRIVE, "us-east-1").code()).isEmpty();
  }

  @Test
  void aFifoOrphansKeysAreSoughtUnderBothScopes() {
    var orphan =
        new Queue(
            1, 1, "orders.fifo", 1, List.of(), List.of(), SettingsEditor.forOrphan(true), 100, 100);

    assertThat(QueueAttributes.mayHoldKeysOfOtherScope(orphan, 399)).isTrue();
  }

  private Answer create(String attribute, String document, String region) {
    String text =
        document.replace("ARN", "arn:aws:sqs:" + region + ":111122223333").replace("'", "\\'");
    return node.call(
        "CreateQueue", "{'QueueName':'jobs','Attributes':{'" + attribute + "':'" + text + "'}}");
  }
}
