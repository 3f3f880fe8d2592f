package com.tidewell.tideq.gateway;

import static com.tidewell.tideq.gateway.SdkRequests.BOTO;
import static com.tidewell.tideq.gateway.SdkRequests.CPP;
import static com.tidewell.tideq.gateway.SdkRequests.JOBS;
import static com.tidewell.tideq.gateway.SdkRequests.KOTLIN;
import static com.tidewell.tideq.gateway.SdkRequests.NEW_RUBY;
import static com.tidewell.tideq.gateway.SdkRequests.NO_ID;
import static com.tidewell.tideq.gateway.SdkRequests.RUBY;
import static com.tidewell.tideq.gateway.SdkRequests.SEND;
import static com.tidewell.tideq.gateway.SdkRequests.attempt;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A call takes effect, something changes, and an unmarked copy of it would now be refused. */
class RefusedRepeatTest {
  private final TestNode node = new TestNode();

  @BeforeEach
  void createQueue() {
    node.call("CreateQueue", "{'QueueName':'jobs'}");
  }

  @ParameterizedTest
  @ValueSource(strings = {BOTO, KOTLIN, CPP})
  void anUnmarkedRepeatOfAStoredSendIsNotToldThatThereIsNoQueue(String agent) {
    String send = node.request("SendMessage", SEND, attempt(agent, 1));
    assertThat(node.exchange(send).status()).isEqualTo(200);
    deleteWithItsSends();

    assertThat(node.exchange(send).status()).isEqualTo(503);
    assertThat(
            node.call("SendMessage", "{'QueueUrl':'jobs','MessageBody':'new'}", attempt(agent, 1))
                .status())
        .isEqualTo(400);
  }

  @Test
  void norIsAPartnersOnceItsGrantHasBeenWithdrawn() {
    String grant =
        "{'QueueUrl':'jobs','Label':'a','AWSAccountIds':['444455556666'],'Actions':['*']}";
    node.call("AddPermission", grant);
    Function<String, String> send =
        body ->
            node.request(
                FakeCatalog.STRANGER,
                "AmazonSQS.SendMessage",
                "{'QueueUrl':'http://host/111122223333/jobs','MessageBody':'" + body + "'}",
                attempt(BOTO, 1));
    assertThat(node.exchange(send.apply("stored")).status()).isEqualTo(200);
    node.catalog.formerSends = node.shards.sentKeys();
    node.call("RemovePermission", grant);

    assertThat(node.exchange(send.apply("stored")).status()).isEqualTo(503);
    assertThat(node.exchange(send.apply("new")).status()).isEqualTo(400);
  }

  @ParameterizedTest
  @ValueSource(strings = {"queue", "messageGroup"})
  void norIsOneWithADedupIdThoughOnlyItsOwnerLearnsOfThat(String scope) {
    var attributes =
        "{'FifoQueue':'true','ContentBasedDeduplication':'true','DeduplicationScope':'%s'}"
            .formatted(scope);
    node.call("CreateQueue", "{'QueueName':'a.fifo','Attributes':" + attributes + "}");
    String queue = "{'QueueUrl':'http://host/111122223333/a.fifo'";
    String byContent = queue + ",'MessageGroupId':'g','MessageBody':'hello'}";
    var sends = List.of(byContent, byContent.replace("}", ",'MessageDeduplicationId':'hello'}"));
    for (String send : sends)
      assertThat(node.call("SendMessage", send, attempt(BOTO, 1)).status()).isEqualTo(200);
    node.catalog.formerSends = node.shards.sentKeys();
    node.call("DeleteQueue", queue + "}");

    for (String send : sends) {
      String strangers =
          node.request(FakeCatalog.STRANGER, "AmazonSQS.SendMessage", send, attempt(BOTO, 1));
      String fresh = send.replace("hello", "new");
      assertThat(node.call("SendMessage", send, attempt(BOTO, 1)).status()).isEqualTo(503);
      assertThat(node.call("SendMessage", fresh, attempt(BOTO, 1)).status()).isEqualTo(400);
      assertThat(node.exchange(strangers).status()).isEqualTo(400);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"DeleteQueue", "SetQueueAttributes", "suspension"})
  void aDedupIdIsTraceEnoughWithNoInvocationId(String event) {
    String send = SEND.replace("}", ",'MessageDeduplicationId':'hello'}");
    assertThat(node.call("SendMessage", send).status()).isEqualTo(200);
    node.catalog.formerSends = node.shards.sentKeys();
    String deny =
        "{'Statement':[{'Effect':'Deny','Principal':'*','Action':'sqs:SendMessage'}]}"
            .replace("'", "\\'");
    if (event.equals("suspension")) suspend();
    else
      assertThat(
              node.call(event, "{'QueueUrl':'jobs','Attributes':{'Policy':'" + deny + "'}}")
                  .status())
          .isEqualTo(200);

    assertThat(node.call("SendMessage", send).status()).isEqualTo(503);
    assertThat(node.call("SendMessage", send.replace("hello", "new")).status()).isBetween(400, 403);
    assertThat(node.call("SendMessage", SEND).status()).isBetween(400, 403);
  }

  @Test
  void withNoIdItIsANewCallAndIsToldSo() {
    String send = node.request("SendMessage", SEND);
    assertThat(node.exchange(send).status()).isEqualTo(200);
    deleteWithItsSends();

    assertThat(node.exchange(send).status()).isEqualTo(400);
  }

  private void deleteWithItsSends() {
    node.catalog.formerSends = node.shards.sentKeys();
    node.call("DeleteQueue", JOBS);
  }

  @ParameterizedTest
  @CsvSource({RUBY + ", 0", NEW_RUBY + ", 1"})
  void rubysFirstAttemptGetsThePlainRefusalAndItsRetryDoesNot(String agent, int first) {
    String toNowhere = SEND.replace("jobs", "absent");

    assertThat(node.call("SendMessage", toNowhere, attempt(agent, first)).status()).isEqualTo(400);
    assertThat(node.call("SendMessage", toNowhere, attempt(agent, first + 1)).status())
        .isEqualTo(503);
  }

  @ParameterizedTest
  @CsvSource({"SendMessage, /MessageId", "SendMessageBatch, /Successful/0/MessageId"})
  void aRepeatOfAStoredSendIsNotRefusedForASettingThatHasChangedSince(String action, String id) {
    String body = "'MessageBody':'" + "x".repeat(2_000) + "'";
    String fields = "{'QueueUrl':'jobs',%s,'Entries':[{'Id':'a',%s}]}".formatted(body, body);
    String send = node.request(action, fields, attempt(BOTO, 1));
    String original = node.exchange(send).text(id);
    node.call(
        "SetQueueAttributes", "{'QueueUrl':'jobs','Attributes':{'MaximumMessageSize':'1024'}}");

    assertThat(node.exchange(send).text(id)).isNotEmpty().isEqualTo(original);
    assertThat(node.call(action, fields.replace('x', 'y'), attempt(BOTO, 1)).body())
        .contains("InvalidParameterValue")
        .doesNotContain("earlier attempt");
  }

  @Test
  void norForAQuotaThatHasFilledSince() {
    String send = node.request("SendMessage", SEND, attempt(BOTO, 1));
    String original = node.exchange(send).text("/MessageId");
    node.tenants.change(FakeCatalog.TENANT, tenant -> tenant.withFull(true));

    assertThat(node.exchange(send).text("/MessageId")).isNotEmpty().isEqualTo(original);
    assertThat(node.call("SendMessage", SEND.replace("hello", "new"), attempt(BOTO, 1)).code())
        .isEqualTo("OverLimit");
  }

  @ParameterizedTest
  @ValueSource(strings = {"CreateQueue", "SetQueueAttributes"})
  void aRepeatOfAChangeIsNotRefusedForADeadLetterQueueThatHasGoneSince(String action) {
    node.call("CreateQueue", "{'QueueName':'dead'}");
    String policy =
        "{'deadLetterTargetArn':'arn:aws:sqs:x:111122223333:dead','maxReceiveCount':1}"
            .replace("'", "\\'");
    String change =
        node.request(
            action,
            "{'QueueUrl':'jobs','QueueName':'new','Attributes':{'RedrivePolicy':'" + policy + "'}}",
            attempt(BOTO, 1));
    assertThat(node.exchange(change).status()).isEqualTo(200);
    var made =
        List.copyOf(action.equals("CreateQueue") ? node.catalog.creations : node.catalog.stamps);
    node.call("DeleteQueue", "{'QueueUrl':'dead'}");

    assertThat(node.exchange(change).status()).as("with no note").isEqualTo(400);
    node.tenants.noted = made;
    assertThat(node.exchange(change).status()).isEqualTo(503);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "1000, true", "0, false", "1000, false"})
  void aRepeatThatWasSignedBeforeItsKeyEndedIsInDoubtAndANewCallIsRefused(
      int gapMillis, boolean expires) {
    String send = node.request("SendMessage", SEND, attempt(BOTO, 1));
    assertThat(node.exchange(send).status()).isEqualTo(200);
    node.loop.runFor(gapMillis);
    if (expires) node.tenants.expire(FakeCatalog.TENANT, node.loop.wallMillis() / 1000);
    else revoke();
    node.loop.runFor(1_000);

    assertThat(node.exchange(send).status()).isEqualTo(503);
    assertThat(node.call("SendMessage", SEND, attempt(BOTO, 1)).status()).isEqualTo(403);
    assertThat(node.shards.sentKeys()).hasSize(1);
  }

  @Test
  void aRepeatIsInDoubtIfItsNodeHearsOfTheRevocationAmidIt() {
    String create = node.request("CreateQueue", "{'QueueName':'new'}", attempt(BOTO, 1));
    assertThat(node.exchange(create).status()).isEqualTo(200);
    node.tenants.onCatchingUp = this::revoke;

    assertThat(node.exchange(create).status()).isEqualTo(503);
  }

  @ParameterizedTest
  @ValueSource(strings = {"SendMessage", "SendMessageBatch", "ReceiveMessage"})
  void aRepeatIsInDoubtIfOnlyItsShardHasHeardOfTheRevocation(String action) {
    String fields = SEND.replace("}", ",'Entries':[{'Id':'a','MessageBody':'hello'}]}");
    String request = node.request(action, fields, attempt(BOTO, 1));
    assertThat(node.exchange(request).status()).isEqualTo(200);

    assertThat(refusedByItsShard(request).status()).isEqualTo(503);
  }

  @ParameterizedTest
  @CsvSource({"jobs, MessageDeduplicationId", "a.fifo, MessageGroupId"})
  void aSendWithOnlyADedupIdIsInDoubtOnceItsKeyHasEnded(String queue, String field) {
    node.call(
        "CreateQueue",
        "{'QueueName':'a.fifo','Attributes':{'FifoQueue':'true','ContentBasedDeduplication':'true'}}");
    String fields = "{'QueueUrl':'%s','MessageBody':'hello','%s':'a'}".formatted(queue, field);
    String send = node.request("SendMessage", fields);
    String withNoId = node.request("SendMessage", SEND);
    assertThat(node.exchange(send).status()).isEqualTo(200);
    assertThat(refusedByItsShard(send).status()).isEqualTo(503);
    revoke();
    node.loop.runFor(1_000);

    assertThat(node.exchange(send).status()).isEqualTo(503);
    assertThat(node.exchange(withNoId).status()).isEqualTo(403);
    assertThat(node.call("SendMessage", fields).status()).isEqualTo(403);
  }

  @ParameterizedTest
  @CsvSource({
    "AmazonSQS.SendMessage, TENANT_SUSPENDED",
    "AmazonSQS.SendMessageBatch, TENANT_SUSPENDED",
    "AmazonSNS.Publish, TENANT_SUSPENDED",
    "AmazonSNS.PublishBatch, TENANT_SUSPENDED",
    "AmazonSNS.Publish, NO_SUCH_KEY",
    "AmazonSNS.PublishBatch, NO_SUCH_KEY"
  })
  void aSendWithOnlyADedupIdIsInDoubtIfItsShardStopsItsCaller(String target, Refusal why) {
    node.exchange(node.request(FakeCatalog.TENANT, "AmazonSNS.CreateTopic", "{'Name':'news'}"));
    String fields =
        "{'QueueUrl':'jobs','TopicArn':'arn:aws:sns:us-east-1:111122223333:news',%1$s,"
            + "'Entries':[{'Id':'a',%1$s}],'PublishBatchRequestEntries':[{'Id':'a',%1$s}]}";
    String body = "'MessageBody':'hello','Message':'hello'";
    String send =
        node.request(
            FakeCatalog.TENANT, target, fields.formatted(body + ",'MessageDeduplicationId':'a'"));
    String withNoId = node.request(FakeCatalog.TENANT, target, fields.formatted(body));
    assertThat(node.exchange(send).status()).isEqualTo(200);

    assertThat(refusedByItsShard(send, why).status()).isEqualTo(503);
    assertThat(refusedByItsShard(withNoId, why).status()).isEqualTo(403);
  }

  @Test
  void aReceiveIsInDoubtIfOnlyItsShardHasHeardThatItsTenantIsShutOut() {
    String receive = node.request("ReceiveMessage", JOBS, attempt(BOTO, 1));
    String withNoId = node.request("ReceiveMessage", JOBS);

    assertThat(refusedByItsShard(receive, Refusal.TENANT_SUSPENDED).status()).isEqualTo(503);
    assertThat(refusedByItsShard(withNoId, Refusal.TENANT_SUSPENDED).status()).isEqualTo(403);
  }

  @ParameterizedTest
  @CsvSource({"0, false, true", "1, true, true", "2, true, false"})
  void aBatchInDoubtIsToldOfEachKindOfIdThatItHas(
      int withDedupId, boolean namesDedupId, boolean namesInvocationId) {
    String entry = "{'Id':'%1$s','MessageBody':'hello'%2$s}";
    String fields =
        "{'QueueUrl':'jobs','Entries':[%s,%s]}"
            .formatted(
                entry.formatted("a", withDedupId > 1 ? ",'MessageDeduplicationId':'a'" : ""),
                entry.formatted("b", withDedupId > 0 ? ",'MessageDeduplicationId':'b'" : ""));

    String told =
        refusedByItsShard(
                node.request("SendMessageBatch", fields, attempt(CPP, 2)), Refusal.OVERTAKEN)
            .toString();

    assertThat(told.contains("this deduplication ID")).isEqualTo(namesDedupId);
    assertThat(told.contains("this invocation ID")).isEqualTo(namesInvocationId);
  }

  private Answer refusedByItsShard(String request) {
    return refusedByItsShard(request, Refusal.NO_SUCH_KEY);
  }

  private Answer refusedByItsShard(String request, Refusal why) {
    node.shards.holding = true;
    var socket = node.connect().write(request);
    node.shards.holding = false;
    node.shards
        .held
        .removeFirst()
        .completeExceptionally(new RefusedException(why, /* inDoubt= */ false));
    node.loop.runFor(200);
    return socket.read();
  }

  @Test
  void aCallThatFollowsTheAnswerToARevocationIsPlainlyRefused() {
    node.tenants.revokedSeconds = node.loop.wallMillis() / 1000;
    String fields = "{'accessKey':'" + FakeCatalog.TENANT.id() + "'}";
    var socket = node.connect();
    socket.write(node.request(Gateway.adminKey(TestNode.SECRET), "TideqAdmin.RevokeKey", fields));

    Answer answer = socket.read();
    for (int millis = 0; answer == null && millis < 2_000; millis++) {
      node.loop.runFor(1);
      answer = socket.read();
    }

    assertThat(answer.status()).isEqualTo(200);
    assertThat(node.call("SendMessage", SEND, attempt(BOTO, 1)).status()).isEqualTo(403);
  }

  @Test
  @KnownBug("A call that a proxy repeats can get a 4xx though it took effect")
  void aRepeatIsInDoubtThoughItIsAsLateAsItsClockIsAhead() {
    node.clientAheadMillis = 5_000;
    String send = node.request("SendMessage", SEND, attempt(BOTO, 1));
    node.exchange(send);
    revoke();
    node.loop.runFor(5_000);

    assertThat(node.exchange(send).status()).isEqualTo(503);
  }

  @ParameterizedTest
  @CsvSource({"60, 1", "60, 30", "10, 30", "890, 5", "600, 300"})
  void aRepeatIsInDoubtIfItsClockIsSeenToBeWrong(int aheadSeconds, int delaySeconds) {
    node.clientAheadMillis = aheadSeconds * 1_000L;
    String send = node.request("SendMessage", SEND, attempt(BOTO, 1));
    assertThat(node.exchange(send).status()).isEqualTo(200);
    revoke();
    node.loop.runFor(delaySeconds * 1_000L);

    assertThat(node.exchange(send).status()).isEqualTo(503);
    assertThat(node.call("SendMessage", SEND).status()).isEqualTo(403);
    node.loop.runFor((302 - delaySeconds) * 1_000L);
    assertThat(node.call("SendMessage", SEND, attempt(BOTO, 1)).status()).isEqualTo(403);
  }

  @ParameterizedTest
  @ValueSource(ints = {-5, 0, 5, 600})
  void aMistypedKeyIsPlainlyRefusedThoughItsClockIsWrongAndItsNodeIsNew(int aheadSeconds) {
    node.tenants.unseenRevocationSeconds = node.loop.wallMillis() / 1000;
    node.loop.runFor(10_000);
    node.clientAheadMillis = aheadSeconds * 1_000L;
    // To this node, a key that it has not seen go is one that never was.
    var _ = node.tenants.revokeKey(FakeCatalog.TENANT.id());

    var refused = node.call("SendMessage", SEND, attempt(BOTO, 1));

    assertThat(refused.status()).isEqualTo(403);
    assertThat(refused.code()).isEqualTo("InvalidClientTokenId");
  }

  @Test
  void aReadOrACallWithNoIdIsPlainlyRefusedAsSoonAsItsKeyIsRevoked() {
    revoke();

    assertThat(node.call("GetQueueAttributes", JOBS, attempt(BOTO, 1)).status()).isEqualTo(403);
    assertThat(node.call("SendMessage", SEND).status()).isEqualTo(403);
  }

  @Test
  void aRepeatIsInDoubtThoughItsNodeHasStartedSinceTheRevocation() {
    String send = node.request("SendMessage", SEND, attempt(BOTO, 1));
    node.exchange(send);
    revokeUnseen();

    assertThat(node.exchange(send).status()).isEqualTo(503);
    assertThat(node.call("SendMessage", SEND, attempt(BOTO, 1)).status()).isEqualTo(403);
  }

  private void revokeUnseen() {
    revoke();
    node.tenants.unseenRevocationSeconds = node.tenants.revokedSeconds;
    node.tenants.revokedSeconds = 0;
    node.loop.runFor(2_000);
  }

  private void revoke() {
    node.tenants.revokedSeconds = node.loop.wallMillis() / 1000;
    var _ = node.tenants.revokeKey(FakeCatalog.TENANT.id());
  }

  @Test
  void anUnmarkedRepeatOfAStoredSendIsNotRefusedForItsTenantsSuspension() {
    String send = node.request("SendMessage", SEND, attempt(BOTO, 1));
    assertThat(node.exchange(send).status()).isEqualTo(200);
    var sent = List.copyOf(node.shards.sentKeys());
    node.catalog.formerSends = sent;
    suspend();

    assertThat(node.exchange(send).status()).isEqualTo(503);
    String other = "{'QueueUrl':'jobs','MessageBody':'new'}";
    assertThat(node.call("SendMessage", other, attempt(BOTO, 1)).status()).isEqualTo(403);
    assertThat(node.shards.sentKeys()).isEqualTo(sent);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CreateQueue",
        "DeleteQueue",
        "SetQueueAttributes",
        "TagQueue",
        "UntagQueue",
        "AddPermission"
      })
  void aSuspendedTenantsChangeIsNotMadeAndIsRefusedOnlyIfItHasNoNote(String action) {
    String fields =
        "{'QueueUrl':'jobs','QueueName':'new','Attributes':{'DelaySeconds':'1'},'Tags':{'a':'b'},"
            + "'TagKeys':['a'],'Label':'a','AWSAccountIds':['444455556666'],'Actions':['*']}";
    String change = node.request(action, fields, attempt(BOTO, 1));
    assertThat(node.exchange(change).status()).isEqualTo(200);
    var stamps = action.equals("CreateQueue") ? node.catalog.creations : node.catalog.stamps;
    var made = List.copyOf(stamps);
    suspend();

    assertThat(node.exchange(change).status()).isEqualTo(403);
    node.tenants.noted = made;
    assertThat(node.exchange(change).status()).isEqualTo(503);
    assertThat(stamps).isEqualTo(made);
  }

  @Test
  void aSuspendedTenantsReceiveIsRefusedUnlessItsFirstCopyHasClaimed() {
    String receive = node.request("ReceiveMessage", JOBS, attempt(BOTO, 1));
    assertThat(node.exchange(receive).status()).isEqualTo(200);
    var made = node.shards.callsOf(Call.Receive.class);
    suspend();

    assertThat(node.exchange(receive).status()).isEqualTo(403);
    node.catalog.claimant = made.getFirst().attempt();
    assertThat(node.exchange(receive).status()).isEqualTo(503);
    assertThat(node.call("ReceiveMessage", JOBS, NO_ID).status()).isEqualTo(403);
    assertThat(node.shards.callsOf(Call.Receive.class)).isEqualTo(made);
  }

  @ParameterizedTest
  @ValueSource(strings = {"SendMessage", "ReceiveMessage"})
  void aPartnersCallLooksForItsTraceOnceTheOwnerIsSuspended(String action) {
    node.call(
        "AddPermission",
        "{'QueueUrl':'jobs','Label':'a','AWSAccountIds':['444455556666'],'Actions':['*']}");
    String call =
        node.request(
            FakeCatalog.STRANGER,
            "AmazonSQS." + action,
            "{'QueueUrl':'http://host/111122223333/jobs','MessageBody':'hello'}",
            attempt(BOTO, 1));
    assertThat(node.exchange(call).status()).isEqualTo(200);
    suspend();

    assertThat(node.exchange(call).status()).as("with no trace").isEqualTo(403);
    node.catalog.formerSends = node.shards.sentKeys();
    node.shards.callsOf(Call.Receive.class).forEach(made -> node.catalog.claimant = made.attempt());
    assertThat(node.exchange(call).status()).isEqualTo(503);
  }

  @ParameterizedTest
  @ValueSource(strings = {"SetTopicAttributes", "TagResource", "UntagResource", "DeleteTopic"})
  void aPartnersChangeOfATopicLooksForItsNoteOnceTheTopicHasGone(String action) {
    String fields =
        "{'Name':'news','TopicArn':'ARN','ResourceArn':'ARN','AttributeName':'DisplayName','Tags':[{'Key':'a'}],'TagKeys':['a'],'Label':'a','AWSAccountId':['444455556666'],'ActionName':['*']}"
            .replace("ARN", "arn:aws:sns:us-east-1:111122223333:news");
    Function<String, Answer> byOwner =
        name -> node.exchange(node.request(FakeCatalog.TENANT, "AmazonSNS." + name, fields));
    assertThat(byOwner.apply("CreateTopic").status()).isEqualTo(200);
    assertThat(byOwner.apply("AddPermission").status()).isEqualTo(200);
    String change =
        node.request(FakeCatalog.STRANGER, "AmazonSNS." + action, fields, attempt(BOTO, 1));
    assertThat(node.exchange(change).status()).isEqualTo(200);
    var made = List.of(node.catalog.stamps.getLast());
    assertThat(byOwner.apply("DeleteTopic").status()).isEqualTo(200);

    assertThat(node.exchange(change).status()).as("with no note").isEqualTo(404);
    node.tenants.noted = made;
    assertThat(node.exchange(change).status()).isEqualTo(503);
  }

  @Test
  void aSuspendedTenantDeletesNoQueue() {
    suspend();

    assertThat(node.call("DeleteQueue", JOBS, attempt(BOTO, 1)).status()).isEqualTo(403);
    assertThat(node.catalog.stamps).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "DeleteMessage, 503",
    "ChangeMessageVisibilityBatch, 503",
    "PurgeQueue, 503",
    "StartMessageMoveTask, 503",
    "ListQueues, 403",
    "GetQueueUrl, 403",
    "ReceiveMessage, 403"
  })
  void aSuspendedTenantsOtherCallsAreInDoubtIfTheyWriteAndHaveAnId(String action, int status) {
    suspend();

    var answer = node.call(action, JOBS, attempt(BOTO, 1));

    assertThat(answer.status()).isEqualTo(status);
    assertThat(answer.body()).contains("AccessDenied", "suspended");
    assertThat(node.call(action, JOBS, NO_ID).status()).isEqualTo(403);
  }

  private void suspend() {
    node.tenants.change(FakeCatalog.TENANT, tenant -> tenant.with(Tenant.State.SUSPENDED));
  }
}
