package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class BadInputTest {
  private final TestNode node = new TestNode();

  static Stream<Arguments> badSends() {
    return Stream.of(
        Arguments.of("{'MessageBody':'a','QueueUrl':", "MalformedInput"),
        Arguments.of("{'QueueUrl':'jobs','MessageBody':'a", "MalformedInput"),
        Arguments.of("{'QueueUrl':'jobs','MessageBody':'a'} {}", "MalformedInput"),
        Arguments.of("{'QueueUrl':'jobs','MessageBody':'\\u12'}", "MalformedInput"),
        Arguments.of("{'QueueUrl':'jobs','MessageBody':'\\n and then \\x'}", "MalformedInput"),
        Arguments.of("{'QueueUrl':'jobs','MessageBody':'\\n and a bare \n'}", "MalformedInput"),
        Arguments.of("[]", "MalformedInput"),
        Arguments.of("{'a':" + "[".repeat(100_000), "MalformedInput"),
        Arguments.of("{'a':[" + "1,".repeat(100_000) + "1]}", "MalformedInput"),
        Arguments.of("{'QueueUrl':'jobs','MessageBody':{}}", "InvalidParameterValue"),
        Arguments.of(
            "{'QueueUrl':'jobs','MessageBody':'a','DelaySeconds':1e99}", "InvalidParameterValue"),
        Arguments.of("{'QueueUrl':'jobs','MessageBody':'\\ud800'}", "InvalidMessageContents"),
        Arguments.of(
            "{'QueueUrl':'jobs','MessageBody':'a','MessageAttributes':{'a':{'DataType':'Binary','BinaryValue':'!'}}}",
            "InvalidParameterValue"),
        Arguments.of("{'QueueUrl':'jobs','MessageBody':null}", "MissingParameter"),
        Arguments.of("{'QueueUrl':'http://host/jobs','MessageBody':'a'}", "InvalidAddress"));
  }

  @ParameterizedTest(name = "{index}: {1}")
  @MethodSource("badSends")
  void aBadSendIsRefusedAndReachesNoShard(String json, String code) {
    node.call("CreateQueue", "{'QueueName':'jobs'}");
    assertThat(node.call("SendMessage", json).code()).isEqualTo(code);
    assertThat(node.shards.calls).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "Version=2012-11-05, MissingParameter",
    "Action=%3CNope%3E, InvalidAction",
    "Action=ListQueues&a=%zz, MalformedInput",
    "Action=ListQueues&a.b.c.d.e.f.g.h.i=1, MalformedInput",
    "Action=TagQueue&Tag.x.Key=a, InvalidParameterValue",
    "Action=CreateQueue&QueueName=%00, InvalidParameterValue"
  })
  void aBadFormIsRefusedInXml(String form, String code) {
    assertThat(node.query(form).body())
        .contains("<Type>Sender</Type><Code>" + code + "</Code>")
        .doesNotContain("<Nope>");
  }
}
