package com.tidewell.tideq.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.tidewell.tideq.gateway.settings.QueueName;
import com.tidewell.tideq.gateway.settings.SettingsEditor;
import java.io.ByteArrayInputStream;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.json.JsonMapper;

/**
 * Whatever a client sends, it gets a well-formed answer that is not a fault of ours. A normal run
 * replays the seeds; JAZZER_FUZZ=1 with one of these methods selected searches for more.
 */
class RequestFuzzTest {
  /** Each is an action's name, a space, and its JSON. */
  static Stream<byte[]> jsonSeeds() {
    String arn = "arn:aws:sqs:eu-west-1:111122223333:";
    return Stream.of(
            "SendMessage {'QueueUrl':'jobs','MessageBody':'a\\n\\u00e9\\ud83d\\ude00','DelaySeconds':3,'MessageAttributes':{'n':{'DataType':'Number','StringValue':'1.5e3'},'b':{'DataType':'Binary.x','BinaryValue':'AAE='}}}",
            "SendMessageBatch {'QueueUrl':'f.fifo','Entries':[{'Id':'a','MessageBody':'b','MessageGroupId':'g','MessageDeduplicationId':'d','MessageSystemAttributes':{'AWSTraceHeader':{'DataType':'String','StringValue':'t'}}}]}",
            "ReceiveMessage {'QueueUrl':'http://h/111122223333/jobs','AttributeNames':['All'],'MessageAttributeNames':['a.*'],'ReceiveRequestAttemptId':'r'}",
            "ChangeMessageVisibilityBatch {'QueueUrl':'jobs','Entries':[{'Id':'a','ReceiptHandle':'AAEBB0dGVzdHRlc3R0ZXN0','VisibilityTimeout':5}]}",
            "CreateQueue {'QueueName':'n','tags':{'a':'b'},'Attributes':{'RedrivePolicy':'{\\'deadLetterTargetArn\\':\\'"
                + arn
                + "jobs\\',\\'maxReceiveCount\\':2}'}}",
            "SetQueueAttributes {'QueueUrl':'jobs','Attributes':{'Policy':'{\\'Statement\\':[{\\'Effect\\':\\'Allow\\',\\'Principal\\':{\\'AWS\\':\\'444455556666\\'},\\'Action\\':\\'sqs:*\\',\\'Resource\\':\\'*\\'}]}','RedriveAllowPolicy':'{\\'redrivePermission\\':\\'denyAll\\'}'}}",
            "AddPermission {'QueueUrl':'jobs','Label':'l','AWSAccountIds':['444455556666'],'Actions':['*']}",
            "GetQueueAttributes {'QueueUrl':'jobs','AttributeNames':['QueueArn']}",
            "GetMessage {'QueueUrl':'jobs','MessageId':'00000000-0000-0000-0000-000000000000'}",
            "ListQueues {'QueueNamePrefix':'j','MaxResults':1,'NextToken':''}",
            "StartMessageMoveTask {'SourceArn':'" + arn + "jobs','DestinationArn':'" + arn + "n'}")
        .map(seed -> seed.replace('\'', '"').getBytes(UTF_8));
  }

  static Stream<byte[]> formSeeds() {
    return Stream.of(
            "Action=SendMessage&QueueUrl=jobs&MessageBody=a+%3C%0D&MessageAttribute.1.Name=a&MessageAttribute.1.Value.DataType=String&MessageAttribute.1.Value.StringValue=b",
            "Action=DeleteMessageBatch&QueueUrl=jobs&DeleteMessageBatchRequestEntry.1.Id=a&DeleteMessageBatchRequestEntry.1.ReceiptHandle=x",
            "Action=CreateQueue&QueueName=n&Attribute.1.Name=DelaySeconds&Attribute.1.Value=1&Tag.1.Key=k&Tag.1.Value=v",
            "Action=ReceiveMessage&QueueUrl=jobs&AttributeName.1=All&MessageAttributeName.1=All")
        .map(seed -> seed.getBytes(UTF_8));
  }

  static Stream<byte[]> httpSeeds() {
    String signed = new TestNode().request("ListQueues", "{}");
    return Stream.of(
            signed,
            signed + signed,
            signed.replace("POST /", "GET /a?b=%20&c"),
            "POST / HTTP/1.1\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\nHEAD /health/live HTTP/1.0\r\n\r\n")
        .map(seed -> seed.getBytes(ISO_8859_1));
  }

  @MethodSource("jsonSeeds")
  @FuzzTest(maxDuration = "60s")
  void signedJson(byte[] input) {
    String text = new String(input, ISO_8859_1);
    int space = text.indexOf(' ');
    if (space < 1 || !QueueName.isWord(text.substring(0, space))) return;
    var node = nodeWithQueues();
    var head =
        TestNode.head("/").putHeader("X-Amz-Target", "AmazonSQS." + text.substring(0, space));

    var answer =
        node.exchange(
            node.sign(
                FakeCatalog.TENANT, head, Arrays.copyOfRange(input, space + 1, input.length)));

    assertThat(answer.status()).isLessThan(500);
    assertThat(JsonMapper.shared().readTree(answer.body()).isObject()).isTrue();
  }

  @MethodSource("formSeeds")
  @FuzzTest(maxDuration = "60s")
  void signedForm(byte[] input) throws Exception {
    var node = nodeWithQueues();

    var answer = node.exchange(node.sign(FakeCatalog.TENANT, TestNode.head("/"), input));

    assertThat(answer.status()).isLessThan(500);
    var xml =
        DocumentBuilderFactory.newDefaultInstance()
            .newDocumentBuilder()
            .parse(new ByteArrayInputStream(answer.body().getBytes(UTF_8)));
    assertThat(xml.getDocumentElement().getTagName()).endsWith("Response");
  }

  @MethodSource("httpSeeds")
  @FuzzTest(maxDuration = "60s")
  void rawHttp(byte[] input) {
    var socket = new TestNode().connect().write(new String(input, ISO_8859_1));
    for (var answer = socket.read(); answer != null; answer = socket.read())
      assertThat(answer.status()).isLessThan(500);
    socket.close();
  }

  private static TestNode nodeWithQueues() {
    var node = new TestNode();
    for (String name : List.of("jobs", "f.fifo")) {
      var _ =
          node.catalog.create(
              FakeCatalog.TENANT.account(), name, SettingsEditor.defaults(QueueName.isFifo(name)));
    }
    return node;
  }
}
