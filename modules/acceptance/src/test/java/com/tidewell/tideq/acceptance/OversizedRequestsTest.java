package com.tidewell.tideq.acceptance;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.acceptance.Wire.Protocol;
import com.tidewell.tideq.client.BlockingClient;
import com.tidewell.tideq.gateway.wire.Members;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;

/**
 * Whatever a tenant puts in a request, the smallest node takes or refuses it, and serves others.
 */
@Timeout(600)
class OversizedRequestsTest {
  private static final int REQUEST_BYTES = 7_200_000;
  private static final int MOST_ERROR_CHARACTERS = 16_384;
  private static final List<Integer> LIMITS_ON_TEXTS =
      List.of(80, 128, 256, 8_192, 32_768, 1 << 20);
  private static final List<Integer> LIMITS_ON_ITEMS = List.of(10, 50, 100, 600, 1_990);

  /**
   * Requests that reach further than those of {@code guards.txt}. Q, T, S, K and P stand for a
   * queue, a topic, a subscription, a key and a free local port.
   */
  private static final String REQUESTS =
      """
      SQS.CreateQueue {'QueueName':'new','Attributes':{'Policy':''},'tags':{'k':'v'}}
      SQS.GetQueueUrl {'QueueName':'jobs','QueueOwnerAWSAccountId':'000000000001'}
      SQS.ListQueues {'QueueNamePrefix':'j','NextToken':'','MaxResults':5}
      SQS.GetQueueAttributes {'QueueUrl':'jobs','AttributeNames':['All']}
      SQS.SetQueueAttributes {'QueueUrl':'jobs','Attributes':{'Policy':'','RedrivePolicy':'','RedriveAllowPolicy':''}}
      SQS.TagQueue {'QueueUrl':'jobs','Tags':{'k':'v'}}
      SQS.UntagQueue {'QueueUrl':'jobs','TagKeys':['k']}
      SQS.ListQueueTags {'QueueUrl':'jobs'}
      SQS.AddPermission {'QueueUrl':'jobs','Label':'a','AWSAccountIds':['000000000001'],'Actions':['*']}
      SQS.RemovePermission {'QueueUrl':'jobs','Label':'a'}
      SQS.SendMessage {'QueueUrl':'jobs','MessageBody':'x','MessageGroupId':'g','MessageDeduplicationId':'d','DelaySeconds':0}
      SQS.SendMessage {'QueueUrl':'jobs','MessageBody':'x','MessageAttributes':{'a':{'DataType':'Binary','BinaryValue':'AA=='}}}
      SQS.SendMessage {'QueueUrl':'jobs','MessageBody':'x','MessageSystemAttributes':{'AWSTraceHeader':{'DataType':'String','StringValue':'v'}}}
      SQS.SendMessageBatch {'QueueUrl':'jobs','Entries':[{'Id':'a','MessageBody':'x','MessageAttributes':{'a':{'DataType':'String','StringValue':'v'}}}]}
      SQS.ReceiveMessage {'QueueUrl':'jobs','AttributeNames':['All'],'MessageAttributeNames':['a'],'ReceiveRequestAttemptId':'r'}
      SQS.DeleteMessage {'QueueUrl':'jobs','ReceiptHandle':'r'}
      SQS.DeleteMessageBatch {'QueueUrl':'jobs','Entries':[{'Id':'a','ReceiptHandle':'r'}]}
      SQS.ChangeMessageVisibility {'QueueUrl':'jobs','ReceiptHandle':'r','VisibilityTimeout':1}
      SQS.ChangeMessageVisibilityBatch {'QueueUrl':'jobs','Entries':[{'Id':'a','ReceiptHandle':'r','VisibilityTimeout':1}]}
      SQS.ListMessages {'QueueUrl':'jobs','NextToken':''}
      SQS.SearchMessages {'QueueUrl':'jobs','Text':'none','Attributes':{'a':'v'}}
      SQS.GetMessage {'QueueUrl':'jobs','MessageId':'m'}
      SQS.DeleteMessageById {'QueueUrl':'jobs','MessageId':'m','Revision':'r'}
      SQS.RedriveMessageById {'QueueUrl':'jobs','MessageId':'m','Revision':'r','DestinationArn':'Q'}
      SQS.GetQueueHistory {'QueueUrl':'jobs'}
      SQS.ReadQueueBackup {'QueueUrl':'jobs','From':'Cut','Time':'2027-01-31T09:30:00Z'}
      SQS.ListDeadLetterSourceQueues {'QueueUrl':'jobs','NextToken':''}
      SQS.StartMessageMoveTask {'SourceArn':'Q','DestinationArn':'Q'}
      SQS.ListMessageMoveTasks {'SourceArn':'Q'}
      SQS.CancelMessageMoveTask {'TaskHandle':'h'}
      SQS.PurgeQueue {'QueueUrl':'none'}
      SQS.DeleteQueue {'QueueUrl':'none'}
      SNS.CreateTopic {'Name':'new','Attributes':{'Policy':'','DisplayName':'d'},'Tags':[{'Key':'k','Value':'v'}]}
      SNS.ListTopics {'NextToken':''}
      SNS.GetTopicAttributes {'TopicArn':'T'}
      SNS.SetTopicAttributes {'TopicArn':'T','AttributeName':'Policy','AttributeValue':''}
      SNS.AddPermission {'TopicArn':'T','Label':'a','AWSAccountId':['000000000001'],'ActionName':['Publish']}
      SNS.RemovePermission {'TopicArn':'T','Label':'a'}
      SNS.TagResource {'ResourceArn':'T','Tags':[{'Key':'k','Value':'v'}]}
      SNS.UntagResource {'ResourceArn':'T','TagKeys':['k']}
      SNS.ListTagsForResource {'ResourceArn':'T'}
      SNS.Publish {'TopicArn':'T','Message':'x','Subject':'s','MessageAttributes':{'a':{'DataType':'String.Array','StringValue':'[]'}}}
      SNS.PublishBatch {'TopicArn':'T','PublishBatchRequestEntries':[{'Id':'a','Message':'x','MessageStructure':'json'}]}
      SNS.Subscribe {'TopicArn':'T','Protocol':'sqs','Endpoint':'Q','Attributes':{'FilterPolicy':'','RedrivePolicy':''}}
      SNS.GetSubscriptionAttributes {'SubscriptionArn':'S'}
      SNS.SetSubscriptionAttributes {'SubscriptionArn':'S','AttributeName':'DeliveryPolicy','AttributeValue':''}
      SNS.ListSubscriptions {'NextToken':''}
      SNS.ListSubscriptionsByTopic {'TopicArn':'T','NextToken':''}
      SNS.Unsubscribe {'SubscriptionArn':'none'}
      SNS.DeleteTopic {'TopicArn':'none'}
      STS.GetCallerIdentity {'Version':'2011-06-15'}
      Admin.CreateTenant {'name':'new','accountId':'999999999999'}
      Admin.ListTenants {'after':'a','max':5}
      Admin.DescribeTenant {'name':'spare'}
      Admin.SetQuotas {'name':'spare','requestsPerSecond':9,'bytesPerSecond':9,'connections':9,'queues':9,'storedMb':9}
      Admin.CreateKey {'tenant':'spare','prefix':'p','rights':['send']}
      Admin.RotateKey {'accessKey':'K','graceSeconds':900,'goneNodes':[9]}
      Admin.RevokeKey {'accessKey':'K','goneNodes':[9]}
      Admin.SuspendTenant {'name':'spare','goneNodes':[9]}
      Admin.ResumeTenant {'name':'spare'}
      Admin.RemoveTenant {'name':'none','graceSeconds':9,'goneNodes':[9]}
      Admin.ExpireOtherAdminKeys {'graceSeconds':0,'goneNodes':[9]}
      Admin.UseMasterKey {'keyId':'k','goneNodes':[9]}
      Admin.QueueInfo {'tenant':'spare','name':'jobs'}
      Admin.AddNode {'peer':'P','endpoint':'P','zone':'z','machine':'m'}
      Admin.AddNode {'peer':'P','endpoint':'P','id':1}
      Admin.DrainNode {'id':999}
      Admin.UndrainNode {'id':999}
      Admin.RemoveNode {'id':999}
      Admin.VouchForDisk {'id':1}
      Admin.CanStopNode {'id':1}
      Admin.FinalizeUpgrade {'goneNodes':[9]}
      Admin.VerifyShard {'shard':'0'}
      Admin.BackUpCatalog {'after':'0/0'}
      Admin.RestoreCatalog {'pageToScreen':'AAAA','tenant':'spare','vaultKey':'AAAA','keepGrantsOf':''}
      Admin.RestoreCatalog {'upload':'u','pageBytes':3,'offset':0,'piece':'AAAA'}
      Admin.SetBackup {'replaces':'AAAA','setting':'AAAA'}
      Admin.RestoreOrphan {'id':'o','tenant':'spare','name':'n'}
      Admin.DeleteOrphan {'id':'o'}
      Admin.DeleteLostMessages {'shard':'0'}
      Admin.PreviewLoss {'shard':'0','goneNodes':[9],'fromNode':1}
      Admin.AcceptLoss {'shard':'0','goneNodes':[9],'fromNode':1,'keep':['k']}
      """;

  private DevCluster cluster;
  private BlockingClient client;
  private Wire wire;
  private Tenant tenant;
  private Tenant neighbour;
  private Publisher app;
  private String topic;
  private int creations;

  @BeforeEach
  void startTheSmallestNode() throws Exception {
    cluster = DevCluster.start(1, "--shards", "1");
    SmallNodeTest.shrink(cluster);
    client = new BlockingClient(cluster.file());
    wire = new Wire(cluster.endpoint(1));
    tenant = new Tenant(cluster);
    neighbour = new Tenant(cluster);
    app = new Publisher(tenant);
    tenant.createQueue("jobs");
    neighbour.createQueue("orders");
    topic = app.createTopic("events");
  }

  @AfterEach
  void stop() throws Exception {
    for (var each : List.of(cluster, app, tenant, neighbour, client, wire)) each.close();
  }

  /** An action that has none above gets its request of {@code guards.txt}, so none is left out. */
  private static Stream<String> requestsOf(GuardedAction action) {
    var own = REQUESTS.lines().filter(line -> line.startsWith(action.name() + " ")).toList();
    String plain =
        action
            .request()
            .replace("$url", "jobs")
            .replace("$topic", "T")
            .replace("{}", "{'unknown':''}");
    var given = own.isEmpty() ? List.of(action.name() + " " + plain) : own;
    String rest =
        Wire.declaredMembers(action.name()).entrySet().stream()
            .filter(member -> !given.toString().contains("'" + member.getKey() + "':"))
            .map(member -> ",'%s':%s".formatted(member.getKey(), sampleOf(member.getValue())))
            .collect(joining());
    return rest.isEmpty()
        ? given.stream()
        : Stream.concat(
            given.stream(),
            Stream.of(
                given.getFirst().replaceFirst("}$", rest + "}").replace("'unknown':'',", "")));
  }

  private static String sampleOf(Members.Shape shape) {
    return switch (shape) {
      case TEXT -> "'1'";
      case TEXTS -> "['1']";
      case MAP -> "{'k':'1'}";
    };
  }

  @ParameterizedTest
  @CsvSource({"SQS|SNS|STS|IAM,JSON", "SQS|SNS|STS|IAM,QUERY", "Admin,JSON"})
  void everyTextAndCollectionAtItsLimitJustPastItAndFarPastIt(
      String services, Protocol protocol, @TempDir Path dir) throws Exception {
    String subscription = app.subscribe(topic, "jobs", "FilterPolicy", "{\"a\": [1]}");
    String key =
        cluster.admin("CreateTenant", Map.of("name", "spare")).path("accessKey").asString();
    int port = FreePorts.take(1);
    var lines =
        GuardedAction.all().stream()
            .filter(action -> action.name().matches("(" + services + ").*"))
            .flatMap(OversizedRequestsTest::requestsOf)
            .toList();
    for (String line : lines) {
      String action = line.substring(0, line.indexOf(' '));
      String request =
          line.substring(action.length())
              .replace("'Q'", "'" + tenant.arn("jobs") + "'")
              .replace("'T'", "'" + topic + "'")
              .replace("'S'", "'" + subscription + "'")
              .replace("'K'", "'" + key + "'")
              .replace("'P'", "'127.0.0.1:" + port + "'");
      enlargeEachPart(Wire.json(request), large -> assertNoFault(protocol, action, renamed(large)));
      neighbour.send("orders", action);
    }

    cluster.kill(1);
    cluster.restart(1);
    cluster.awaitReady(1);
    assertThat(neighbour.counts("orders").getFirst()).isEqualTo(lines.size());
    assertABackupRestoresOnAnotherSmallNode(dir.resolve("backup"));
  }

  @Test
  void aMessageThatNoQueueTakesIsRefusedThoughItsDedupIdIsKnown() {
    for (String body : List.of("x", "x".repeat((1 << 20) + 1))) {
      var request = Map.of("QueueUrl", "jobs", "MessageBody", body, "MessageDeduplicationId", "d");
      assertNoFault(Protocol.JSON, "SQS.SendMessage", JsonMapper.shared().valueToTree(request));
    }

    assertThat(tenant.counts("jobs")).containsExactly(1, 0, 0);
  }

  @Test
  void theTextForQueuesIsFoundAmongMegabytesForOtherProtocols() {
    app.subscribe(topic, "jobs");
    String message = "{\"http\":" + nestedArrays(REQUEST_BYTES) + ",\"default\":\"x\"}";

    publish(Map.of("TopicArn", topic, "MessageStructure", "json", "Message", message));

    assertThat(tenant.take("jobs").body()).isEqualTo("x");
  }

  @Test
  void aMegabyteOfSmallArraysIsFiltered() throws Exception {
    app.sns()
        .setTopicAttributes(
            r -> r.topicArn(topic).attributeName("MaximumMessageSize").attributeValue("1048576"));
    tenant.createQueue("audit");
    String filter = "{\"a\": [1]}";
    app.subscribe(topic, "jobs", "FilterPolicy", filter, "FilterPolicyScope", "MessageBody");
    app.subscribe(topic, "audit", "FilterPolicy", filter);
    String arrays = nestedArrays(1_048_000);
    var attribute = Map.of("a", Map.of("DataType", "String.Array", "StringValue", arrays));

    for (int i = 0; i < 5; i++) {
      publish(Map.of("TopicArn", topic, "Message", "{\"a\":" + arrays + "}"));
      publish(Map.of("TopicArn", topic, "Message", "x", "MessageAttributes", attribute));
    }

    app.awaitDeliveries(topic);
    assertThat(tenant.counts("jobs")).isEqualTo(tenant.counts("audit")).containsExactly(5, 0, 0);
  }

  private void publish(Map<String, ?> request) {
    var _ = client.call(tenant.credentials(), "AmazonSNS.Publish", request);
  }

  /** A name or an address that is taken would keep all but the first request from being stored. */
  private JsonNode renamed(JsonNode request) {
    var copy = request.asObject().deepCopy();
    request.forEachEntry((member, value) -> {
      String text = value.stringValueOpt().orElse("");
      if (text.equals("new")) copy.put(member, text + creations++);
      if (member.equals("peer") && text.startsWith("127.0.0.1:"))
        copy.put(member, text.replace(".0.1:", ".1." + (1 + creations++ % 250) + ":"));
    });
    return copy;
  }

  private void assertABackupRestoresOnAnotherSmallNode(Path backup) throws Exception {
    var saved = cluster.tideq("catalog", "backup", backup.toString());
    cluster.run("catalog", "restore", backup, "--yes").succeeds();
    try (var fresh = DevCluster.start(1, "--shards", "1")) {
      SmallNodeTest.shrink(fresh);
      for (String first : fresh.admin("ListTenants", Map.of()).findValuesAsString("name"))
        fresh.admin("RemoveTenant", Map.of("name", first, "graceSeconds", 0));
      var founding = cluster.clusterFile().resolveSibling("founding.yaml");
      fresh.run("catalog", "restore", backup, "--yes", "--founding", founding).succeeds();
      assertThat(fresh.tideq("catalog", "backup", backup + ".again")).isEqualTo(saved);
    }
  }

  private void assertNoFault(Protocol protocol, String action, JsonNode request) {
    var key = action.startsWith("Admin") ? cluster.file().admin() : tenant.credentials();
    var answer = wire.call(protocol, key, action, request);
    boolean echoesIt = answer.status() != 200 && answer.body().length() > MOST_ERROR_CHARACTERS;
    if (answer.status() >= 500 || echoesIt || answer.code().matches("InvalidAction|.*Signature.*"))
      throw new AssertionError("%s %.300s got %.300s".formatted(action, request, answer));
  }

  /** Gives copies of the value, each with one part enlarged. */
  private static void enlargeEachPart(JsonNode value, Consumer<JsonNode> each) {
    if (value instanceof ArrayNode list) {
      enlarge(list.get(0), item -> each.accept(list.arrayNode().add(item)));
    } else if (value instanceof ObjectNode object) {
      for (var member : object.properties())
        enlarge(
            member.getValue(), part -> each.accept(object.deepCopy().set(member.getKey(), part)));
    }
  }

  private static void enlarge(JsonNode value, Consumer<JsonNode> each) {
    if (!value.isContainer()) {
      texts().map(StringNode::valueOf).forEach(each);
      return;
    }
    enlargeEachPart(value, each);
    var item = value.values().iterator().next();
    if (value instanceof ObjectNode map)
      texts().forEach(key -> each.accept(map.objectNode().set(key, item)));
    for (int limit : LIMITS_ON_ITEMS) {
      each.accept(collection(value.isArray(), item, limit, 1));
      each.accept(collection(value.isArray(), item, limit + 1, 1));
    }
    each.accept(collection(value.isArray(), item, 300, REQUEST_BYTES / 310));
  }

  /** Each item has a text of about that length, in place of the last text of the one given. */
  private static JsonNode collection(boolean isList, JsonNode item, int count, int length) {
    var map = JsonMapper.shared().createObjectNode();
    for (int i = 0; i < count; i++) {
      var text = StringNode.valueOf("A".repeat(length) + i);
      map.set("k" + i, item.isObject() ? withLastText(item.asObject(), text) : text);
    }
    return isList ? map.arrayNode().addAll(map.values()) : map;
  }

  private static JsonNode withLastText(ObjectNode item, JsonNode text) {
    var names = item.propertyNames().stream().filter(name -> item.get(name).isString()).toList();
    return item.deepCopy().set(names.getLast(), text);
  }

  /** One character beyond Latin-1 makes Java keep two bytes for each. */
  private static Stream<String> texts() {
    var nearLimits =
        LIMITS_ON_TEXTS.stream()
            .flatMapToInt(limit -> IntStream.of(limit, limit + 1))
            .mapToObj("A"::repeat);
    return Stream.concat(
        nearLimits,
        Stream.of(
            "{\"a\":" + nestedArrays(8_000) + "}",
            "{\"a\":" + "[".repeat(4_000) + "]".repeat(4_000) + "}",
            "€" + "A".repeat(REQUEST_BYTES)));
  }

  /** An array of about that many bytes, whose last item is 1. */
  private static String nestedArrays(int bytes) {
    String item = "[".repeat(100) + "]".repeat(100) + ",";
    return "[" + item.repeat(bytes / item.length()) + "1]";
  }
}
