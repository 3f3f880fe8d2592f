package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Each limit of the API, from both sides, with the error that SQS gives. */
@ExtendWith(SharedCluster.class)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class LimitsTest {
  private static final String OK = "";
  private static final String INVALID = "InvalidParameterValueException";
  private static final String BAD_VALUE = "InvalidAttributeValue";
  private static final String BAD_NAME = "InvalidAttributeName";
  private static final int MEBIBYTE = 1 << 20;

  private Tenant tenant;

  @BeforeAll
  void takeTenant(Tenant newTenant) {
    tenant = newTenant;
  }

  static Stream<Arguments> sends() {
    return Stream.of(
        send(OK, "MessageBody", "é".repeat(MEBIBYTE / 2)),
        send(INVALID, "MessageBody", "é".repeat(MEBIBYTE / 2) + "x"),
        send(
            INVALID,
            "MessageBody",
            "x".repeat(MEBIBYTE - 7),
            "MessageAttributes",
            attribute("a", "String", "b")),
        send(
            OK,
            "MessageBody",
            "x".repeat(MEBIBYTE - 8),
            "MessageAttributes",
            attribute("a", "String", "b")),
        send("MissingRequiredParameterException", "MessageBody", ""),
        send("InvalidMessageContents", "MessageBody", "a\u001fb"),
        send("InvalidMessageContents", "MessageBody", "\ufffe"),
        send(OK, "DelaySeconds", 900),
        send(OK, "DelaySeconds", 1_209_600),
        send(INVALID, "DelaySeconds", 1_209_601),
        send(INVALID, "DelaySeconds", -1),
        send(OK, "MessageDeduplicationId", "!~".repeat(64)),
        send(INVALID, "MessageDeduplicationId", "x".repeat(129)),
        send(INVALID, "MessageGroupId", "a b"),
        send(OK, "MessageAttributes", attributes(10)),
        send(INVALID, "MessageAttributes", attributes(11)),
        send(OK, "MessageAttributes", attribute("n".repeat(256), "Number.int", "-1e3")),
        send(INVALID, "MessageAttributes", attribute("n".repeat(257), "String", "a")),
        send(INVALID, "MessageAttributes", attribute("aWs.mine", "String", "a")),
        send(INVALID, "MessageAttributes", attribute("a..b", "String", "a")),
        send(INVALID, "MessageAttributes", attribute("a.", "String", "a")),
        send(INVALID, "MessageAttributes", attribute("a", "Text", "a")),
        send(INVALID, "MessageAttributes", attribute("a", "String", "")),
        send(INVALID, "MessageAttributes", attribute("a", "Number", "one")),
        send(
            INVALID,
            "MessageAttributes",
            Map.of(
                "a",
                Map.of(
                    "DataType", "String", "StringValue", "b", "StringListValues", List.of("c")))),
        send(INVALID, "MessageSystemAttributes", attribute("SenderId", "String", "a")));
  }

  static Stream<Arguments> batches() {
    return Stream.of(
        batch(OK, entries(10, "x".repeat(MEBIBYTE / 10))),
        batch("BatchRequestTooLong", entries(10, "x".repeat(MEBIBYTE / 10 + 1))),
        batch("TooManyEntriesInBatchRequest", entries(11, "x")),
        batch("EmptyBatchRequest", List.of()),
        batch("BatchEntryIdsNotDistinct", List.of(entry("a", "x"), entry("a", "y"))),
        batch("InvalidBatchEntryId", List.of(entry("a.b", "x"))),
        batch("InvalidBatchEntryId", List.of(entry("a".repeat(81), "x"))));
  }

  static Stream<Arguments> settings() {
    String allow =
        "{\"Statement\":[{\"Effect\":\"Allow\",\"Principal\":{\"AWS\":\"444455556666\"},\"Action\":\"sqs:*\"}]}";
    return Stream.of(
        set(OK, "VisibilityTimeout", "43200"),
        set(BAD_VALUE, "VisibilityTimeout", "43201"),
        set(BAD_VALUE, "DelaySeconds", "soon"),
        set(OK, "MessageRetentionPeriod", "60"),
        set(BAD_VALUE, "MessageRetentionPeriod", "59"),
        set(BAD_VALUE, "MessageRetentionPeriod", "1209601"),
        set(BAD_VALUE, "MaximumMessageSize", "1023"),
        set(BAD_VALUE, "ReceiveMessageWaitTimeSeconds", "21"),
        set(BAD_NAME, "Colour", "red"),
        set(BAD_NAME, "QueueArn", "mine"),
        set(BAD_NAME, "ContentBasedDeduplication", "true"),
        set(BAD_NAME, "FifoQueue", "true"),
        set(OK, "SqsManagedSseEnabled", "false"),
        set(OK, "SqsManagedSseEnabled", "true"),
        set(OK, "KmsMasterKeyId", "alias/aws/sqs"),
        set(BAD_VALUE, "KmsMasterKeyId", "alias/unknown"),
        set(BAD_VALUE, "KmsDataKeyReusePeriodSeconds", "59"),
        set(OK, "Policy", allow),
        set(BAD_VALUE, "Policy", "{"),
        set(OK, "Policy", allow.replace("Allow", "Deny")),
        set(BAD_VALUE, "Policy", allow.replace("Action", "NotAction")),
        set(BAD_VALUE, "Policy", allow.replace("444455556666", "*")),
        set(BAD_VALUE, "Policy", allow.replace("sqs:*", "sqs:DeleteQueue")),
        set(BAD_VALUE, "Policy", withMember(allow, "Condition", "{}")),
        set(OK, "Policy", withMember(allow, "Resource", "[\"*\"]")),
        set(BAD_VALUE, "Policy", withMember(allow, "Resource", "[]")),
        set(BAD_VALUE, "Policy", withMember(allow, "Resource", "\"arn:aws:sqs:r:444455556666:q\"")),
        set(OK, "Policy", withMember(allow, "Sid", "\"\\u00e9\\ud83d\\ude00\"")),
        set(BAD_VALUE, "Policy", withMember(allow, "Sid", "\"\\uffff\"")),
        set(BAD_VALUE, "Policy", withMember(allow, "Sid", "\"\\ud800\"")));
  }

  private static String withMember(String policy, String name, String json) {
    return policy.replace("\"Action\"", "\"%s\":%s,\"Action\"".formatted(name, json));
  }

  static Stream<Arguments> others() {
    return Stream.of(
        call(OK, "CreateQueue", "QueueName", "n".repeat(80)),
        call(INVALID, "CreateQueue", "QueueName", "n".repeat(81)),
        call(INVALID, "CreateQueue", "QueueName", "a/b"),
        call(INVALID, "CreateQueue", "QueueName", "a.fifo"),
        call(INVALID, "CreateQueue", "QueueName", "a", "Attributes", Map.of("FifoQueue", "true")),
        call(
            BAD_VALUE,
            "CreateQueue",
            "QueueName",
            "a.fifo",
            "Attributes",
            Map.of("FifoQueue", "true", "FifoThroughputLimit", "perMessageGroupId")),
        call("QueueDoesNotExist", "GetQueueUrl", "QueueName", "absent"),
        call(BAD_NAME, "GetQueueAttributes", "AttributeNames", List.of("Colour")),
        call(INVALID, "ListQueues", "MaxResults", 1_001),
        call(INVALID, "ListQueues", "NextToken", "nonsense"),
        call(INVALID, "ReceiveMessage", "MaxNumberOfMessages", 0),
        call(INVALID, "ReceiveMessage", "MaxNumberOfMessages", 11),
        call(INVALID, "ReceiveMessage", "WaitTimeSeconds", 21),
        call(INVALID, "ReceiveMessage", "VisibilityTimeout", 43_201),
        call("ReceiptHandleIsInvalid", "DeleteMessage", "ReceiptHandle", "nonsense"),
        call(OK, "TagQueue", "Tags", Map.of("k".repeat(128), "v".repeat(256))),
        call(INVALID, "TagQueue", "Tags", Map.of("k".repeat(129), "v")),
        call(INVALID, "TagQueue", "Tags", Map.of("k", "v".repeat(257))),
        call(
            INVALID,
            "AddPermission",
            "Label",
            "l",
            "AWSAccountIds",
            List.of("444455556666"),
            "Actions",
            List.of("SetQueueAttributes")),
        call("InvalidAction", "Nonsense"));
  }

  @ParameterizedTest(name = "{index}: {1} gives \"{0}\"")
  @MethodSource({"sends", "batches", "settings", "others"})
  void aCallPastALimitIsRefusedAndChangesNothing(
      String code, String action, Map<String, Object> request) {
    String url = tenant.createQueue("q-" + UUID.randomUUID());
    var before = tenant.attributes(url);
    request.put("QueueUrl", url);

    assertThat(tenant.errorOf(action, request)).isEqualTo(code);
    if (!code.equals(OK)) assertThat(tenant.attributes(url)).isEqualTo(before);
  }

  private static Arguments call(String code, String action, Object... members) {
    var request =
        new HashMap<String, Object>(
            action.equals("SendMessage") ? Map.of("MessageBody", "a") : Map.of());
    for (int i = 0; i < members.length; i += 2) request.put((String) members[i], members[i + 1]);
    return Arguments.of(code, action, request);
  }

  private static Arguments send(String code, Object... members) {
    return call(code, "SendMessage", members);
  }

  private static Arguments batch(String code, List<?> entries) {
    return call(code, "SendMessageBatch", "Entries", entries);
  }

  private static Arguments set(String code, String name, String value) {
    return call(code, "SetQueueAttributes", "Attributes", Map.of(name, value));
  }

  private static Map<String, Object> attribute(String name, String type, String value) {
    return Map.of(name, Map.of("DataType", type, "StringValue", value));
  }

  private static Map<String, Object> attributes(int count) {
    var all = new HashMap<String, Object>();
    for (int i = 0; i < count; i++) all.putAll(attribute("a" + i, "String", "b"));
    return all;
  }

  private static Map<String, String> entry(String id, String body) {
    return Map.of("Id", id, "MessageBody", body);
  }

  private static List<?> entries(int count, String body) {
    return IntStream.range(0, count).mapToObj(i -> entry("e" + i, body)).toList();
  }
}
