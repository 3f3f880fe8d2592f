package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PublishingTest {
  private static final String TOPIC = "arn:aws:sns:eu-west-1:111122223333:events";

  private final TestNode node = new TestNode();

  PublishingTest() {
    sns("CreateTopic", "{'Name':'events','Tags':[{'Key':'team','Value':'billing'}]}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'MessageStructure':'json'                                        | InvalidParameter
          'MessageAttributes':{'a':{'DataType':'String','StringValue':''}} | ParameterValueInvalid
          """)
  void aMalformedEntryFailsItsWholeBatch(String fault, String code) {
    String entries = "[{'Id':'a','Message':'x'},{'Id':'b','Message':'{}'," + fault + "}]";

    assertThat(
            sns("PublishBatch", "{'TopicArn':'T','PublishBatchRequestEntries':" + entries + "}")
                .code())
        .isEqualTo(code);
  }

  @ParameterizedTest
  @ValueSource(strings = {"'Subject':''", "'MessageStructure':'xml'", "'MessageGroupId':'a b'"})
  void anyOtherFaultFailsOnlyItsEntry(String fault) {
    String entries = "[{'Id':'a','Message':'x'},{'Id':'b','Message':'x'," + fault + "}]";

    var answer =
        sns("PublishBatch", "{'TopicArn':'T','PublishBatchRequestEntries':" + entries + "}");

    assertThat(answer.body()).contains("MessageId", "InvalidParameter");
  }

  @Test
  void noTagIsDroppedInSilence() {
    String again = "{'Name':'events','Tags':[{'Key':'team','Value':'billing'}]}";

    assertThat(sns("CreateTopic", again).code()).isEmpty();
    assertThat(sns("CreateTopic", "{'Name':'events'}").code()).isEmpty();
    assertThat(sns("CreateTopic", again.replace("billing", "sales")).code()).isEmpty();
    assertThat(sns("CreateTopic", "{'Name':'events','Tags':[{'Key':'app'},{'Key':'app'}]}").code())
        .isEmpty();
    assertThat(sns("ListTagsForResource", "{'ResourceArn':'T'}").body()).contains("sales", "app");
    assertThat(sns("TagResource", "{'ResourceArn':'T','Tags':[{'Key':'a'},{'Key':'a'}]}").code())
        .isEqualTo("InvalidParameter");
  }

  @Test
  void aLargeTopicsSubscriptionsAreReadInTurns() {
    for (int i = 0; i < 100; i++) {
      node.call("CreateQueue", "{'QueueName':'q" + i + "'}");
      sns(
          "Subscribe",
          "{'TopicArn':'T','Protocol':'sqs','Endpoint':'arn:aws:sqs::111122223333:q" + i + "'}");
    }
    node.loop.stepCpuMillis = 5;

    var publisher = node.connect().write(request("Publish", "{'TopicArn':'T','Message':'x'}"));

    node.loop.runFor(5 * 50);
    assertThat(publisher.read()).isNull();
    assertThat(node.call("SendMessage", "{'QueueUrl':'q0','MessageBody':'a'}").code()).isEmpty();
    node.loop.runFor(5 * 50);
    assertThat(publisher.read().body()).contains("MessageId");
  }

  private Answer sns(String action, String json) {
    return node.exchange(request(action, json));
  }

  private String request(String action, String json) {
    return node.request(
        FakeCatalog.TENANT, "AmazonSNS." + action, json.replace("'T'", "'" + TOPIC + "'"));
  }
}
