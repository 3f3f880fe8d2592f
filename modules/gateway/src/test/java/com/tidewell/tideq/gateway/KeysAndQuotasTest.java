package com.tidewell.tideq.gateway;

import static com.tidewell.tideq.gateway.FakeCatalog.STRANGER;
import static com.tidewell.tideq.gateway.FakeCatalog.TENANT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.api.AccessKey;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Quotas;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.simkit.KnownBug;
import java.net.URLEncoder;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class KeysAndQuotasTest {
  private static final AccessKey LIMITED =
      new AccessKey("LIMITED", "limited-secret", TENANT.account());
  private static final String SEND = "{'QueueUrl':'app-jobs','MessageBody':'x'}";
  private static final String POLL = "{'QueueUrl':'app-jobs','WaitTimeSeconds':20}";
  private static final String ARN = "arn:aws:sqs:eu-west-1:111122223333:";

  private final TestNode node = new TestNode();

  @BeforeEach
  void createQueues() {
    for (String name : List.of("app-jobs", "app-dead", "payroll"))
      node.call("CreateQueue", "{'QueueName':'" + name + "'}");
  }

  @ParameterizedTest
  @CsvSource({
    "SendMessage, SEND",
    "SendMessageBatch, SEND",
    "ReceiveMessage, RECEIVE",
    "DeleteMessage, RECEIVE",
    "DeleteMessageBatch, RECEIVE",
    "ChangeMessageVisibility, RECEIVE",
    "ChangeMessageVisibilityBatch, RECEIVE",
    "ListMessages, RECEIVE",
    "GetMessage, RECEIVE",
    "SearchMessages, RECEIVE",
    "DeleteMessageById, MANAGE",
    "RedriveMessageById, MANAGE",
    "PurgeQueue, MANAGE",
    "DeleteQueue, MANAGE",
    "CreateQueue, MANAGE",
    "SetQueueAttributes, MANAGE",
    "TagQueue, MANAGE",
    "UntagQueue, MANAGE",
    "AddPermission, MANAGE",
    "RemovePermission, MANAGE",
    "StartMessageMoveTask, MANAGE",
    "ListMessageMoveTasks, MANAGE",
    "CancelMessageMoveTask, MANAGE"
  })
  void anActionNeedsItsOwnRightAndNoOther(String action, Scope.Right needed) {
    for (var right : Scope.Right.values()) {
      node.tenants.put(LIMITED, new Scope(List.of(right), ""));
      assertThat(call(LIMITED, action, SEND).code().equals("AccessDenied"))
          .as("denied with %s", right)
          .isEqualTo(right != needed);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SendMessage",
        "ReceiveMessage",
        "ListMessages",
        "PurgeQueue",
        "DeleteQueue",
        "CreateQueue",
        "GetQueueUrl",
        "GetQueueAttributes",
        "SetQueueAttributes",
        "TagQueue",
        "ListQueueTags",
        "RemovePermission",
        "ListDeadLetterSourceQueues",
        "ListMessageMoveTasks",
        "StartMessageMoveTask"
      })
  void aQueueOutsideThePrefixIsDeniedWhetherItExistsOrNot(String action) {
    node.tenants.put(LIMITED, new Scope(Scope.ALL.rights(), "app-"));
    for (String name : List.of("payroll", "absent")) {
      String request =
          action.equals("ListMessages")
              ? "{'QueueUrl':'@'}"
              : "{'QueueUrl':'@','QueueName':'@','SourceArn':'#@','DestinationArn':'#app-jobs','MessageBody':'x','Label':'l','Tags':{'a':'b'},'Attributes':{'DelaySeconds':'1'}}";
      assertThat(call(LIMITED, action, request.replace("@", name).replace("#", ARN)).code())
          .isEqualTo("AccessDenied");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Publish&TopicArn=@&Message=x",
        "DeleteTopic&TopicArn=@",
        "Subscribe&TopicArn=@&Protocol=sqs&Endpoint=" + ARN + "app-jobs",
        "SetTopicAttributes&TopicArn=@&AttributeName=DisplayName",
        "AddPermission&TopicArn=@&Label=l&AWSAccountId.member.1=444455556666&ActionName.member.1=Subscribe",
        "TagResource&ResourceArn=@&Tags.member.1.Key=a",
        "Unsubscribe&SubscriptionArn=@:1",
        "GetSubscriptionAttributes&SubscriptionArn=@:1",
        "SetSubscriptionAttributes&SubscriptionArn=@:1&AttributeName=FilterPolicy"
      })
  void aTopicOutsideThePrefixIsDeniedWhetherItExistsOrNot(String call) {
    node.tenants.put(LIMITED, new Scope(Scope.ALL.rights(), "app-"));
    node.service = "sns";
    assertThat(node.query("Action=CreateTopic&Name=payroll").body()).contains("<TopicArn>");
    for (String name : List.of("payroll", "absent")) {
      String form = "Action=" + call.replace("@", ARN.replace("sqs", "sns") + name);
      assertThat(node.exchange(node.sign(LIMITED, TestNode.head("/"), form.getBytes(UTF_8))).body())
          .contains("AuthorizationError", "start with app-");
    }
  }

  @Test
  void aPrefixAlsoLimitsListingsAndWhereMessagesCanBeMoved() {
    node.tenants.put(LIMITED, new Scope(Scope.ALL.rights(), "app-"));
    node.call("SetQueueAttributes", redrive("payroll", "app-dead")).json();

    assertThat(call(LIMITED, "SetQueueAttributes", redrive("app-jobs", "payroll")).code())
        .isEqualTo("AccessDenied");
    assertThat(call(LIMITED, "SetQueueAttributes", redrive("app-jobs", "app-dead")).code())
        .isEmpty();
    assertThat(call(LIMITED, "ListQueues", "{}").body())
        .contains("app-jobs", "app-dead")
        .doesNotContain("payroll");
    assertThat(call(LIMITED, "ListQueues", "{'QueueNamePrefix':'app-j'}").body())
        .contains("app-jobs")
        .doesNotContain("app-dead");
    assertThat(call(LIMITED, "ListQueues", "{'QueueNamePrefix':'pay'}").json()).isEmpty();
    assertThat(call(LIMITED, "ListDeadLetterSourceQueues", "{'QueueUrl':'app-dead'}").body())
        .contains("app-jobs")
        .doesNotContain("payroll");
    String source = "{'SourceArn':'" + ARN + "app-dead'";
    assertThat(call(LIMITED, "StartMessageMoveTask", source + "}").code())
        .isEqualTo("AccessDenied");
    assertThat(
            call(
                    LIMITED,
                    "StartMessageMoveTask",
                    source + ",'DestinationArn':'" + ARN + "payroll'}")
                .code())
        .isEqualTo("AccessDenied");
  }

  @Test
  void aPollThatOutlastsItsKeyGetsNoMessages() {
    node.shards.holding = true;
    var socket = node.connect().write(node.request("ReceiveMessage", POLL));

    node.tenants.revokeKey(TENANT.id()).join();
    node.shards.held.getFirst().complete(new Reply.Messages(List.of()));

    assertThat(socket.read().code()).isEqualTo("InvalidClientTokenId");
  }

  @Test
  void aWaitingPollIsWithdrawnWhenItsKeyIsRevoked() {
    assertPollEnds(() -> node.tenants.revokeKey(TENANT.id()).join(), "InvalidClientTokenId");
  }

  @Test
  void aWaitingPollIsWithdrawnWhenItsTenantIsSuspended() {
    assertPollEnds(
        () -> node.tenants.change(TENANT, tenant -> tenant.with(Tenant.State.SUSPENDED)),
        "AccessDenied");
  }

  @Test
  void aWaitingPollIsWithdrawnWhenItsRotatedKeyExpires() {
    assertPollEnds(
        () -> {
          node.tenants.expire(TENANT, node.loop.wallMillis() / 1000 + 3);
          node.loop.runFor(1_500);
          assertThat(node.shards.held.getFirst()).isNotDone();
          node.loop.runFor(1_500);
        },
        "InvalidClientTokenId");
  }

  @Test
  void aGrantLapsesWhileItsOwnerIsSuspended() {
    grantAll();
    node.tenants.change(TENANT, tenant -> tenant.with(Tenant.State.SUSPENDED));
    assertThat(call(STRANGER, "SendMessage", shared(SEND)).code()).isEqualTo("AccessDenied");
    assertThat(call(STRANGER, "PurgeQueue", shared(POLL)).code()).isEqualTo("AccessDenied");

    node.tenants.change(TENANT, tenant -> tenant.with(Tenant.State.ACTIVE));
    assertThat(call(STRANGER, "SendMessage", shared(SEND)).code()).isEmpty();
  }

  @Test
  void aWaitingPollIsWithdrawnWhenItsQueuesOwnerIsSuspended() {
    grantAll();
    assertPollEnds(
        STRANGER,
        () -> node.tenants.change(TENANT, tenant -> tenant.with(Tenant.State.SUSPENDED)),
        "AccessDenied");
  }

  @Test
  void aKeyIsCheckedAgainWhenItsNodeHasCaughtUpForANewRoute() {
    node.shards.holding = true;
    var socket = node.connect().write(node.request("SendMessage", SEND));
    node.shards.holding = false;

    var _ = node.tenants.revokeKey(TENANT.id());
    node.shards.held.getFirst().completeExceptionally(new RefusedException(Refusal.STALE_ROUTE));
    node.loop.runFor(200);

    assertThat(socket.read().code()).contains("InvalidClientTokenId");
  }

  private void grantAll() {
    String grant =
        "{'QueueUrl':'app-jobs','Label':'all','AWSAccountIds':['%012d'],'Actions':['*']}"
            .formatted(STRANGER.account());
    assertThat(call(TENANT, "AddPermission", grant).code()).isEmpty();
  }

  private static String shared(String request) {
    return request.replace("app-jobs", "http://tideq/111122223333/app-jobs");
  }

  private void assertPollEnds(Runnable shutOut, String code) {
    assertPollEnds(TENANT, shutOut, code);
  }

  private void assertPollEnds(AccessKey key, Runnable shutOut, String code) {
    node.shards.holding = true;
    var socket = node.connect().write(node.request(key, "AmazonSQS.ReceiveMessage", shared(POLL)));
    node.loop.runFor(500);

    shutOut.run();
    node.loop.runFor(200);

    assertThat(node.shards.held.getFirst()).isCancelled();
    assertThat(socket.read().code()).contains(code);
  }

  @Test
  void whatAPollClaimsJustAsItsKeyIsRevokedIsHandedBack() {
    call(TENANT, "SendMessage", SEND);
    var claimed = node.shards.stored().getFirst();
    node.shards.holding = true;
    var socket = node.connect().write(node.request("ReceiveMessage", POLL));

    node.tenants.revokeKey(TENANT.id()).join();
    node.shards.held.getFirst().complete(new Reply.Messages(List.of(claimed)));

    assertThat(socket.read().body()).contains("ServiceUnavailable", "InvalidClientTokenId");
    assertThat(node.shards.callsOf(Call.ChangeVisibility.class))
        .flatExtracting(Call.ChangeVisibility::changes)
        .containsExactly(new Call.Change(new Receipt(claimed.sequence(), claimed.claim()), 0));
  }

  @Test
  void aNodeThatMissedARevocationLetsTheKeyChangeNothingInTheCatalog() {
    node.tenants.onCatchingUp = () -> node.tenants.revokeKey(TENANT.id()).join();

    assertThat(call(TENANT, "DeleteQueue", POLL).code()).isEqualTo("InvalidClientTokenId");

    node.tenants.put(TENANT, Scope.ALL);
    assertThat(call(TENANT, "SendMessage", SEND).code()).isEmpty();
  }

  @Test
  void onlyAGoodSignatureLearnsThatATenantIsSuspended() {
    node.tenants.change(TENANT, tenant -> tenant.with(Tenant.State.SUSPENDED));

    assertThat(call(TENANT, "SendMessage", SEND).body()).contains("AccessDenied", "suspended");
    assertThat(call(new AccessKey(TENANT.id(), "wrong", 0), "SendMessage", SEND).code())
        .isEqualTo("SignatureDoesNotMatch");
  }

  @Test
  void wrongSignaturesSpendNoneOfTheRateAndTheExcessIsThrottled() {
    node.loop.runFor(1_000);
    node.tenants.change(TENANT, tenant -> tenant.with(new Quotas(5, 100, 100, 0)));
    for (int i = 0; i < 20; i++) call(new AccessKey(TENANT.id(), "wrong", 0), "SendMessage", SEND);
    for (int i = 0; i < 5; i++) assertThat(call(TENANT, "SendMessage", SEND).code()).isEmpty();

    var refused = call(TENANT, "SendMessage", SEND);

    assertThat(refused.status()).isEqualTo(403);
    assertThat(refused.head()).contains("RequestThrottled", "Retry-After: 1");
    assertThat(node.shards.sentKeys()).hasSize(5);
    assertThat(call(TENANT, "SendMessage", SEND).code()).as("a fifth of a second later").isEmpty();
  }

  @Test
  void requestsAndAnswersCountInTheBytesASecondAndAHigherQuotaForgivesTheDebt() {
    node.tenants.change(TENANT, tenant -> tenant.with(new Quotas(100, 100, 100, 0, 2_000)));
    String large =
        SEND.replace(
            "}",
            ",'MessageAttributes':{'a':{'DataType':'String','StringValue':'"
                + "x".repeat(5_000)
                + "'}}}");
    assertThat(call(TENANT, "SendMessage", large).code()).isEmpty();
    assertThat(call(TENANT, "ListQueues", "{}").body()).contains("quota of bytes a second");
    assertThat(call(STRANGER, "ListQueues", "{}").code()).isEmpty();
    node.loop.runFor(6_000);

    String receive = POLL.replace("}", ",'MessageAttributeNames':['All']}");
    assertThat(call(TENANT, "ReceiveMessage", receive).body()).contains("xxx");
    assertThat(call(TENANT, "ListQueues", "{}").code()).isEqualTo("RequestThrottled");

    node.tenants.change(TENANT, tenant -> tenant.with(new Quotas(100, 100, 100, 0, 3_000)));
    assertThat(call(TENANT, "ListQueues", "{}").code()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, 100, 0", "100, 1, 0", "100, 100, 10"})
  void noQuotaKeepsAWorkerFromFinishingItsJob(int requests, int connections, int bytes) {
    call(TENANT, "SendMessage", SEND);
    String receipt =
        call(TENANT, "ReceiveMessage", POLL).json().at("/Messages/0/ReceiptHandle").asString();
    node.loop.runFor(1_000);
    node.tenants.change(
        TENANT, tenant -> tenant.with(new Quotas(requests, connections, 100, 0, bytes)));
    node.shards.holding = true;
    node.connect().write(node.request("ReceiveMessage", POLL));
    node.shards.holding = false;
    assertThat(call(TENANT, "ReceiveMessage", POLL).code()).isEqualTo("RequestThrottled");

    String use = "{'QueueUrl':'app-jobs','ReceiptHandle':'" + receipt + "','VisibilityTimeout':9}";
    assertThat(call(TENANT, "ChangeMessageVisibility", use).code()).isEmpty();
    assertThat(call(TENANT, "DeleteMessage", use).code()).isEmpty();
    String form =
        "Action=DeleteMessage&QueueUrl=app-jobs&ReceiptHandle=" + URLEncoder.encode(receipt, UTF_8);
    assertThat(node.query(form).status()).isEqualTo(200);
    assertThat(call(TENANT, "SendMessage", SEND).code()).isEqualTo("RequestThrottled");
  }

  /** Celery's receives have no ID, and its worker ends at any 4xx but 408. */
  @Test
  void aThrottledReceiveGets503InBothProtocols() {
    node.loop.runFor(1_000);
    node.tenants.change(TENANT, tenant -> tenant.with(new Quotas(1, 100, 100, 0)));
    call(TENANT, "SendMessage", SEND);
    byte[] form = "Action=ReceiveMessage&QueueUrl=app-jobs".getBytes(UTF_8);
    var sockets =
        List.of(
            node.connect().write(node.request("ReceiveMessage", POLL)),
            node.connect().write(node.sign(TENANT, TestNode.head("/"), form)));
    node.loop.runFor(2_000);

    for (var socket : sockets) {
      var refused = socket.read();
      assertThat(refused.status()).isEqualTo(503);
      assertThat(refused.head()).contains("RequestThrottled", "Retry-After: 1");
    }
  }

  @Test
  void aFloodOfDeletesGetsOneBurstAndThenTheQuota() {
    node.loop.runFor(1_000);
    node.tenants.change(TENANT, tenant -> tenant.with(new Quotas(1, 100, 100, 0)));
    String delete = "{'QueueUrl':'app-jobs','ReceiptHandle':'x'}";
    long endMillis = node.loop.nowMillis() + 100_000;
    int admitted = 0;
    while (node.loop.nowMillis() < endMillis && admitted < 1_000) {
      if (!call(TENANT, "DeleteMessage", delete).code().equals("RequestThrottled")) admitted++;
    }

    assertThat(admitted).isBetween(100, 112);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aThrottledCopyOfAStoredSendIsNotToldThatItDidNothing(boolean hasOnlyADedupId) {
    node.loop.runFor(1_000);
    node.tenants.change(TENANT, tenant -> tenant.with(new Quotas(1, 100, 100, 0)));
    String send =
        hasOnlyADedupId
            ? node.request("SendMessage", SEND.replace("}", ",'MessageDeduplicationId':'d'}"))
            : node.request(
                "SendMessage",
                SEND,
                "amz-sdk-invocation-id",
                "id-1",
                "amz-sdk-request",
                "attempt=1");
    assertThat(node.exchange(send).status()).isEqualTo(200);

    var socket = node.connect().write(send);
    node.loop.runFor(2_000);
    var copy = socket.read();

    assertThat(copy.status()).isEqualTo(503);
    assertThat(copy.head()).contains("RequestThrottled", "Retry-After: 1");
  }

  @ParameterizedTest
  @CsvSource({"sns,Publish", "sns,ListTopics", "sts,GetCallerIdentity"})
  void theOtherServicesThrottleWithTheCodeThatAllSdksRetry(String service, String action) {
    node.loop.runFor(1_000);
    node.tenants.change(TENANT, tenant -> tenant.with(new Quotas(1, 100, 100, 0)));
    call(TENANT, "SendMessage", SEND);
    node.service = service;

    var socket =
        node.connect()
            .write(node.sign(TENANT, TestNode.head("/"), ("Action=" + action).getBytes(UTF_8)));
    node.loop.runFor(2_000);
    var refused = socket.read();

    assertThat(refused.status()).isEqualTo(400);
    assertThat(refused.body()).contains("<Code>Throttling</Code>");
    assertThat(refused.head()).contains("Retry-After: 1");
  }

  @Test
  void aConnectionCountsUntilItsCallEndsOrItCloses() {
    node.tenants.change(TENANT, tenant -> tenant.with(new Quotas(1_000, 1, 100, 0)));
    node.shards.holding = true;
    var poll = node.connect().write(node.request("ReceiveMessage", POLL));
    node.shards.holding = false;

    assertThat(call(TENANT, "SendMessage", SEND).code()).isEqualTo("RequestThrottled");
    assertThat(call(STRANGER, "ListQueues", "{}").code()).isEmpty();
    poll.close();
    assertThat(call(TENANT, "SendMessage", SEND).code()).isEmpty();
  }

  @Test
  void aNodeAllowsOnlyItsShareOfTheCallsAndConnections() {
    node.tenants.change(TENANT, tenant -> tenant.with(new Quotas(1_000, 10, 100, 0)));
    node.backend.rates().callsOf(TENANT.account()).setShare(0.1, 0);
    node.backend.rates().connectionsOf(TENANT.account()).setShare(0.1, 0);
    assertThat(staysOpenAfterACall(node.connect(), TENANT)).isTrue();
    assertThat(staysOpenAfterACall(node.connect(), TENANT)).isFalse();

    node.shards.holding = true;
    node.connect().write(node.request("ReceiveMessage", POLL));
    node.shards.holding = false;

    assertThat(call(TENANT, "SendMessage", SEND).code()).isEqualTo("RequestThrottled");
  }

  @Test
  void idleConnectionsCountAndOneTooManyIsClosedAfterItsAnswer() {
    node.tenants.change(TENANT, tenant -> tenant.with(new Quotas(1_000, 2, 100, 0)));
    var first = node.connect();
    assertThat(staysOpenAfterACall(first, TENANT)).isTrue();
    assertThat(staysOpenAfterACall(node.connect(), TENANT)).isTrue();

    assertThat(staysOpenAfterACall(node.connect(), TENANT)).isFalse();
    assertThat(staysOpenAfterACall(first, TENANT)).isTrue();
    first.close();
    assertThat(staysOpenAfterACall(node.connect(), TENANT)).isTrue();
  }

  @Test
  void aProxysConnectionCountsOnlyForTheTenantThatUsedItLast() {
    node.tenants.change(TENANT, tenant -> tenant.with(new Quotas(1_000, 1, 100, 0)));
    var shared = node.connect();
    assertThat(staysOpenAfterACall(shared, TENANT)).isTrue();
    assertThat(staysOpenAfterACall(shared, STRANGER)).isTrue();

    assertThat(staysOpenAfterACall(node.connect(), TENANT)).isTrue();
    assertThat(staysOpenAfterACall(shared, TENANT)).isFalse();
  }

  @Test
  void aFullTenantsQueueTakesNoSendsFromAnyoneButCanBeDrained() {
    node.call(
            "AddPermission",
            "{'QueueUrl':'app-jobs','Label':'l','AWSAccountIds':['444455556666'],'Actions':['SendMessage']}")
        .json();
    node.tenants.change(TENANT, tenant -> tenant.withFull(true));

    assertThat(call(TENANT, "SendMessage", SEND).code()).isEqualTo("OverLimit");
    assertThat(call(STRANGER, "SendMessage", SEND.replace("app-", "/111122223333/app-")).code())
        .isEqualTo("OverLimit");
    assertThat(call(TENANT, "ReceiveMessage", "{'QueueUrl':'app-jobs'}").code()).isEmpty();
  }

  @Test
  @KnownBug("A tenant with a reused account ID inherits the former one's throttle and counters")
  void anHeirOfTheAccountOwesNoBytes() {
    var quotas = new Quotas(100, 100, 100, 0, 100);
    node.tenants.change(TENANT, tenant -> tenant.with(quotas));
    call(TENANT, "SendMessage", SEND.replace("'x'", "'" + "x".repeat(50_000) + "'"));
    node.tenants.change(TENANT, _ -> new Tenant("heir", TENANT.account()).with(quotas));

    assertThat(call(TENANT, "ListQueues", "{}").code()).isEmpty();
  }

  @Test
  @KnownBug("A tenant with a reused account ID inherits the former one's throttle and counters")
  void norHasItMadeItsLastTenantsCalls() {
    node.tenants.change(TENANT, _ -> new Tenant("heir", TENANT.account()));
    call(TENANT, "ListQueues", "{}");

    assertThat(node.gateway.callsByTenant().get(TENANT.account()).calls()).isOne();
  }

  private static String redrive(String source, String target) {
    return "{'QueueUrl':'%s','Attributes':{'RedrivePolicy':'{\\'deadLetterTargetArn\\':\\'%s\\',\\'maxReceiveCount\\':1}'}}"
        .formatted(source, ARN + target);
  }

  /** Lets time pass only if the answer is held. */
  @CanIgnoreReturnValue
  private Answer call(AccessKey key, String action, String json) {
    var socket = node.connect().write(node.request(key, "AmazonSQS." + action, json));
    var answer = socket.read();
    if (answer == null) {
      node.loop.runFor(200);
      answer = socket.read();
    }
    socket.close();
    return answer;
  }

  private boolean staysOpenAfterACall(TestNode.Socket socket, AccessKey key) {
    assertThat(socket.write(node.request(key, "AmazonSQS.ListQueues", "{}")).read().code())
        .isEmpty();
    return socket.channel().isOpen();
  }
}
