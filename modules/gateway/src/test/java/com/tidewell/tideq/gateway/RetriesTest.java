package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.retry.AttemptStamp;
import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.gateway.settings.SettingsEditor;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the gateway makes of the headers that each client sends with a call and with its retry. */
class RetriesTest {
  private static final String JOBS = "{'QueueUrl':'jobs'}";
  private static final String SEND = "{'QueueUrl':'jobs','MessageBody':'hello'}";
  private static final String BOTO = "Boto3/1.43.107 md/Botocore#1.43.107 ua/2.1 lang/python";
  private static final String CPP = "aws-sdk-cpp/1.11.833 ua/2.1 api/SQS lang/c++";
  private static final String RUBY = "aws-sdk-ruby3/3.211.0 ua/2.1 api/sqs lang/ruby";
  private static final String NEW_RUBY = "aws-sdk-ruby3/3.251.0 ua/2.1 api/sqs lang/ruby#3.4.1";
  private static final String DOTNET = "aws-sdk-dotnet-coreclr/4.0.4 ua/2.1 api/SQS";
  private static final String PHP = "aws-sdk-php/3.391.1 ua/2.1 lang/php#8.2.37 GuzzleHttp/7";
  private static final String KOTLIN = "aws-sdk-kotlin/1.6.62 ua/2.1 api/sqs#1.6.62 lang/kotlin";
  private static final String BOTO_2021 = "Boto3/1.17.0 Python/3.8 Botocore/1.20.0";
  private static final String[] NO_ID = {};

  record Client(String name, boolean uniqueIds, List<String[]> attempts) {
    @Override
    public String toString() {
      return name;
    }
  }

  private final TestNode node = new TestNode();

  @BeforeEach
  void createQueue() {
    node.call("CreateQueue", "{'QueueName':'jobs'}");
  }

  static List<Client> clients() {
    String[] legacyRuby = {"User-Agent", RUBY, "amz-sdk-invocation-id", "id-1"};
    return List.of(
        numbering(BOTO, true),
        numbering("aws-cli/2.36.47 md/awscrt#0.29 ua/2.1", true),
        numbering("aws-sdk-java/2.59.7 md/io#sync", true),
        numbering("aws-sdk-js/3.1193.0 ua/2.1", true),
        numbering("APN/1.0 HashiCorp/1.0 Terraform/1.11 aws-sdk-go-v2/1.41.0", true),
        numbering("aws-sdk-dotnet-coreclr/3.7.400 ua/2.0", true),
        new Client("Ruby", true, List.of(attempt(RUBY, 0), attempt(RUBY, 1))),
        new Client("legacy Ruby", true, List.of(legacyRuby, legacyRuby)),
        numbering(NEW_RUBY, true),
        numbering(PHP, true),
        numbering(PHP.replace("8.2.37", "9.0.0"), true),
        numbering(PHP.replace("8.2.37", "8.1.13"), false),
        numbering(KOTLIN + " exec-env/AWS_Lambda_java21", false),
        numbering(KOTLIN, false),
        numbering(CPP, false),
        numbering("aws-sdk-rust/1.3.3 os/linux", false),
        numbering("aws-sdk-java/1.12.797 Linux", false),
        numbering("a client that nobody knows", false),
        new Client("PHP", false, List.of(php("0/0"), php("1/40"))));
  }

  @ParameterizedTest
  @MethodSource("clients")
  void aRetriedSendIsMergedUnderAUniqueIdAndRefusedUnderAnyOther(Client client) {
    client.attempts.forEach(headers -> node.call("SendMessage", SEND, headers));

    assertThat(fateOfLastSend()).isEqualTo(client.uniqueIds ? Fate.MERGED : Fate.REFUSED);
  }

  @ParameterizedTest
  @MethodSource("clients")
  void twoFirstAttemptsInOneSecondAreOneSendOnlyUnderAUniqueId(Client client) {
    for (int i = 0; i < 2; i++) node.call("SendMessage", SEND, client.attempts.getFirst());

    assertThat(lastSendRepeatsTheFirst()).isEqualTo(client.uniqueIds);
  }

  @ParameterizedTest
  @MethodSource("clients")
  void aReceiveIsReplayedOnlyUnderAUniqueId(Client client) {
    client.attempts.forEach(headers -> node.call("ReceiveMessage", JOBS, headers));

    var receives = node.shards.callsOf(Call.Receive.class);
    assertThat(receives.getLast().replay()).isEqualTo(client.uniqueIds);
    assertThat(receives.getLast().attempt() == receives.getFirst().attempt())
        .isEqualTo(client.uniqueIds);
  }

  @ParameterizedTest
  @MethodSource("clients")
  void aRetriedDeleteHasItsOriginalsHashAndIsInDoubtUnlessItsIdIsUnique(Client client) {
    client.attempts.forEach(headers -> node.call("DeleteQueue", JOBS, headers));

    var retry = node.catalog.stamps.getLast();
    assertThat(retry.hash()).isEqualTo(node.catalog.stamps.getFirst().hash());
    assertThat(AttemptTag.isDoubtful(retry.attempt())).isNotEqualTo(client.uniqueIds);
  }

  @ParameterizedTest
  @MethodSource("clients")
  void aRetriedChangeOfVisibilityNamesItsCallAndANewOneAnother(Client client) {
    node.call("SendMessage", SEND);
    String handle = node.call("ReceiveMessage", JOBS).text("/Messages/0/ReceiptHandle");
    String change = "{'QueueUrl':'jobs','VisibilityTimeout':5,'ReceiptHandle':'" + handle + "'}";
    client.attempts.forEach(headers -> node.call("ChangeMessageVisibility", change, headers));
    node.call("ChangeMessageVisibility", change, "amz-sdk-invocation-id", "id-2");

    var changes = node.shards.callsOf(Call.ChangeVisibility.class);
    assertThat(changes)
        .extracting(each -> AttemptStamp.areOfOneCall(each.stamp(), changes.getFirst().stamp()))
        .containsExactly(true, true, false);
  }

  /** The hashes of these IDs begin with the same 25 bits. */
  @Test
  void changesOfVisibilityWithSimilarHashesAreTwoCalls() {
    node.call("SendMessage", SEND);
    String handle = node.call("ReceiveMessage", JOBS).text("/Messages/0/ReceiptHandle");
    String change = "{'QueueUrl':'jobs','VisibilityTimeout':5,'ReceiptHandle':'" + handle + "'}";
    for (String id :
        List.of("2be3327f-6664-4ba3-963f-e17b61e3f823", "91823efe-c611-47a3-b6c2-f5e620afb584"))
      node.call("ChangeMessageVisibility", change, "amz-sdk-invocation-id", id);

    var changes = node.shards.callsOf(Call.ChangeVisibility.class);
    assertThat(AttemptStamp.areOfOneCall(changes.getFirst().stamp(), changes.getLast().stamp()))
        .isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        KOTLIN,
        KOTLIN + " exec-env/AWS_Lambda_java21",
        "aws-sdk-php/3.280.0 lang/php#8.1.2"
      })
  void aSendThatMayBeASilentRepeatOrAClonesIsRefused(String agent) {
    for (int i = 0; i < 2; i++) node.call("SendMessage", SEND, attempt(agent, 1));

    assertThat(fateOfLastSend()).isEqualTo(Fate.REFUSED);
  }

  @Test
  void soItIsBeforeTheUpgradeIsFinalized() {
    var old = TestNode.unfinalized();
    old.call("CreateQueue", "{'QueueName':'jobs'}");

    assertThat(old.call("SendMessage", SEND, attempt(KOTLIN, 1)).status()).isEqualTo(200);
    var repeat = old.call("SendMessage", SEND, attempt(KOTLIN, 1));

    assertThat(repeat.status()).isEqualTo(503);
    assertThat(repeat.body()).contains("MessageDeduplicationId");
    assertThat(old.shards.sentKeys())
        .singleElement()
        .matches(key -> !AttemptTag.isAnonymous(key.attempt()));
  }

  @Test
  void beforeThenADoubtfulRetryIsLookedUpFirstSinceALookUpIsJudgedByTheNewRule() {
    var old = TestNode.unfinalized();
    old.call("CreateQueue", "{'QueueName':'jobs'}");

    for (int number = 1; number <= 2; number++) old.call("SendMessage", SEND, attempt(CPP, number));

    assertThat(old.shards.calls)
        .hasExactlyElementsOfTypes(Call.Send.class, Call.FindSends.class, Call.Send.class);
  }

  @Test
  void beforeThenTwoCopiesThatBothPassTheLookUpAreStoredOnce() {
    var old = TestNode.unfinalized();
    old.call("CreateQueue", "{'QueueName':'jobs'}");
    old.shards.holding = true;
    for (int i = 0; i < 2; i++)
      old.connect().write(old.request("SendMessage", SEND, attempt(KOTLIN, 1)));
    old.loop.runFor(10);
    old.shards.holding = false;

    old.shards.held.forEach(
        lookUp -> lookUp.complete(new Reply.Found(List.of(Reply.Found.NOTHING))));

    var keys = old.shards.sentKeys();
    assertThat(keys).hasSize(2).containsOnly(keys.getFirst());
  }

  @ParameterizedTest
  @ValueSource(strings = {DOTNET, PHP})
  void aSendThatItsHttpClientRepeatsAsAFirstAttemptIsOneSend(String agent) {
    for (int i = 0; i < 2; i++) node.call("SendMessage", SEND, attempt(agent, 1));

    assertThat(lastSendRepeatsTheFirst()).isTrue();
  }

  @Test
  void anUnnumberedRepeatThatIsSignedAnewIsOneSend() {
    node.call("SendMessage", SEND, attempt(DOTNET, 1));
    node.loop.runFor(2_000);
    node.call("SendMessage", SEND, attempt(DOTNET, 1));

    assertThat(lastSendRepeatsTheFirst()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {DOTNET, PHP})
  void aReceiveThatItsHttpClientRepeatsAsAFirstAttemptIsReplayed(String agent) {
    for (int i = 0; i < 2; i++) node.call("ReceiveMessage", JOBS, attempt(agent, 1));

    var receives = node.shards.callsOf(Call.Receive.class);
    assertThat(receives.getLast().replay()).isTrue();
    assertThat(receives.getLast().stamp()).isEqualTo(1);
    assertThat(receives.getLast().attempt()).isEqualTo(receives.getFirst().attempt());
  }

  @Test
  void clonesOfAKotlinProcessShareNoReceiveAndNoSendOfAnotherSecond() {
    for (int number = 1; number <= 2; number++) {
      node.call("ReceiveMessage", JOBS, attempt(KOTLIN, number));
      node.call("SendMessage", SEND, attempt(KOTLIN, 1));
      node.loop.runFor(2_000);
    }

    assertThat(node.shards.callsOf(Call.Receive.class))
        .extracting(Call.Receive::attempt)
        .doesNotHaveDuplicates();
    assertThat(lastSendRepeatsTheFirst()).isFalse();
  }

  @Test
  void clonesOfAKotlinProcessKeepTheirEqualMessagesApartByDedupIds() {
    for (int clone = 0; clone < 2; clone++) {
      String send = SEND.replace("}", ",'MessageDeduplicationId':'" + clone + "'}");
      node.call("SendMessage", send, attempt(KOTLIN, 1));
    }

    assertThat(lastSendRepeatsTheFirst()).isFalse();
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

  @Test
  void equalSendsWithNoIdAreTwoSends() {
    for (int i = 0; i < 2; i++) node.call("SendMessage", SEND, NO_ID);

    assertThat(lastSendRepeatsTheFirst()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({RUBY + ", 0", NEW_RUBY + ", 1"})
  void rubysFirstAttemptGetsThePlainRefusalAndItsRetryDoesNot(String agent, int first) {
    String toNowhere = SEND.replace("jobs", "absent");

    assertThat(node.call("SendMessage", toNowhere, attempt(agent, first)).status()).isEqualTo(400);
    assertThat(node.call("SendMessage", toNowhere, attempt(agent, first + 1)).status())
        .isEqualTo(503);
  }

  /** The numbers are those of storage format 1, whose keys must match after an upgrade. */
  @Test
  void theHashesOfSendsAndPurgesNeverChange() {
    node.call("SendMessage", SEND, attempt(BOTO, 1));
    node.call("SendMessage", SEND, attempt(CPP, 2));
    node.call("SendMessage", SEND.replace("}", ",'MessageDeduplicationId':'order-1'}"));
    node.call("PurgeQueue", JOBS, attempt(BOTO, 2));

    assertThat(node.shards.sentKeys())
        .extracting(DedupKey::high)
        .containsExactly(1224748991574413109L, 1224748991574413109L, 5940551715799887318L);
    assertThat(node.shards.callsOf(Call.Purge.class).getFirst().key().high())
        .isEqualTo(-1109725059192560587L);
  }

  @ParameterizedTest
  @CsvSource({BOTO + ", 1, false", BOTO + ", 2, true", CPP + ", 2, false", KOTLIN + ", 2, false"})
  void onlyTheKeysOfRetriesUnderAUniqueIdAreKeptForLonger(
      String agent, int number, boolean isKept) {
    node.call("SendMessage", SEND, attempt(agent, number));
    node.call("PurgeQueue", JOBS, attempt(agent, number));

    var purge = node.shards.callsOf(Call.Purge.class).getFirst().key();
    assertThat(List.of(node.shards.sentKeys().getFirst(), purge))
        .allMatch(key -> (key.attempt() == AttemptTag.RETRY) == isKept);
  }

  @Test
  void purgesWithNoIdShareAHashAndNothingElse() {
    node.call("PurgeQueue", JOBS);
    node.call("PurgeQueue", JOBS);

    var keys = node.shards.callsOf(Call.Purge.class).stream().map(Call.Purge::key).toList();
    assertThat(keys).doesNotHaveDuplicates().allMatch(key -> AttemptTag.isAnonymous(key.attempt()));
    assertThat(keys.getLast().high()).isEqualTo(keys.getFirst().high());
  }

  @Test
  void aPurgeThatMayHaveBeenMeantForADeletedQueueSparesItsSuccessor() {
    String replayedByAProxy = node.request("PurgeQueue", JOBS, attempt(BOTO, 1));
    node.loop.runFor(5_000);
    node.catalog.deletedSeconds = node.loop.wallMillis() / 1000;
    assertThat(node.call("PurgeQueue", JOBS).status()).as("while it is empty").isEqualTo(200);
    node.call("SendMessage", SEND);

    assertThat(List.of(node.exchange(replayedByAProxy), node.call("PurgeQueue", JOBS, NO_ID)))
        .as("no purge is known to have had its effect")
        .extracting(Answer::status)
        .containsOnly(503);
    assertThat(node.shards.callsOf(Call.Purge.class)).hasSize(3).noneMatch(Call.Purge::mayBegin);
    assertThat(node.call("PurgeQueue", JOBS, attempt(BOTO, 1)).status()).isEqualTo(200);
    node.loop.runFor(61_000);
    assertThat(node.call("PurgeQueue", JOBS, NO_ID).status()).isEqualTo(200);
  }

  @ParameterizedTest
  @CsvSource({
    "aws-cli/2.9.19, 315",
    BOTO_2021 + ", 315",
    "aws-sdk-nodejs/2.1692.0, 315",
    "curl/8.5, 60"
  })
  void aLockOutWithNoIdOutlastsTheClientsOwnRetries(String agent, int seconds) {
    node.call("PurgeQueue", JOBS, "User-Agent", agent);
    node.call("DeleteQueue", JOBS, "User-Agent", agent);

    long purge = node.shards.callsOf(Call.Purge.class).getFirst().key().attempt();
    assertThat(List.of(purge, node.catalog.stamps.getLast().attempt()))
        .allMatch(AttemptTag::isAnonymous)
        .allMatch(tag -> AttemptTag.lockOutSeconds(tag) == seconds);
  }

  @ParameterizedTest
  @ValueSource(strings = {"SendMessage", "PurgeQueue", "ReceiveMessage"})
  void aCallThatHasWaitedInAPausedNodeDoesNotReachAQueueThatWasMadeAgain(String action) {
    node.loop.runFor(5_000);
    var socket = node.connect();
    String late = node.request(action, SEND, attempt(BOTO, 1));
    node.catalog.deletedSeconds = node.loop.wallMillis() / 1000;
    node.loop.pauseFor(3_100);

    socket.write(late);
    node.loop.runFor(1_000);

    assertThat(socket.read().status()).isEqualTo(503);
    assertThat(node.shards.calls).isEmpty();
    node.loop.runFor(2_000);
    assertThat(node.call(action, SEND, attempt(BOTO, 1)).status()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"SendMessage", "ReceiveMessage"})
  void aCallThatBeganOnALoneNodesDeletedQueueDoesNotReachTheNextOne(String action) {
    node.catalog.isAlone = true;
    node.catalog.freezeCopy();
    var _ = node.catalog.delete(FakeCatalog.TENANT.account(), "jobs");
    var _ =
        node.catalog.create(FakeCatalog.TENANT.account(), "jobs", SettingsEditor.defaults(false));

    assertThat(node.call(action, SEND, attempt(BOTO, 1)).status()).isEqualTo(503);
    assertThat(node.call(action, SEND, attempt(BOTO, 1)).status()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(strings = {BOTO, CPP})
  void aRetriedPurgeThatNoDeletedQueueHasHadIsMade(String agent) {
    node.catalog.deletedSeconds = node.loop.wallMillis() / 1000;
    node.call("SendMessage", SEND);

    assertThat(node.call("PurgeQueue", JOBS, attempt(agent, 2)).status()).isEqualTo(200);
    assertThat(node.shards.callsOf(Call.Purge.class)).singleElement().matches(Call.Purge::mayBegin);
  }

  @Test
  void aRepeatOfAStoredSendIsNotRefusedForASettingThatHasChangedSince() {
    String send =
        node.request("SendMessage", SEND.replace("hello", "x".repeat(2_000)), attempt(BOTO, 1));
    assertThat(node.exchange(send).status()).isEqualTo(200);
    node.call(
        "SetQueueAttributes", "{'QueueUrl':'jobs','Attributes':{'MaximumMessageSize':'1024'}}");

    assertThat(node.exchange(send).status()).as("with no trace").isEqualTo(400);
    node.catalog.formerSends = node.shards.sentKeys();
    assertThat(node.exchange(send).status()).isEqualTo(503);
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

  @Test
  void aRepeatThatWasSignedBeforeItsKeysRevocationIsInDoubtAndANewCallIsRefused() {
    String send = node.request("SendMessage", SEND, attempt(BOTO, 1));
    assertThat(node.exchange(send).status()).isEqualTo(200);
    node.loop.runFor(1_000);
    revoke();

    assertThat(node.exchange(send).status()).isEqualTo(503);
    assertThat(node.call("SendMessage", SEND, attempt(BOTO, 1)).status()).isEqualTo(403);
    assertThat(node.shards.sentKeys()).hasSize(1);
  }

  @Test
  @KnownBug("A proxy's repeat can get a 4xx though its first copy took effect")
  void soIsARepeatFromTheSecondOfTheRevocation() {
    String send = node.request("SendMessage", SEND, attempt(BOTO, 1));
    node.exchange(send);
    revoke();

    assertThat(node.exchange(send).status()).isEqualTo(503);
  }

  private void revoke() {
    node.tenants.revokedSeconds = node.loop.wallMillis() / 1000;
    var _ = node.tenants.revokeKey(FakeCatalog.TENANT.id());
  }

  @Test
  void aPurgeWithAnIdHasOneKeyInEveryQueueOfItsName() {
    node.call("PurgeQueue", JOBS, attempt(CPP, 1));
    node.call("DeleteQueue", JOBS);
    node.call("CreateQueue", "{'QueueName':'jobs'}");
    node.call("CreateQueue", "{'QueueName':'other'}");
    node.call("PurgeQueue", JOBS, attempt(CPP, 2));
    node.call("PurgeQueue", "{'QueueUrl':'other'}", attempt(CPP, 1));
    node.call("PurgeQueue", JOBS, NO_ID);

    var hashes =
        node.shards.callsOf(Call.Purge.class).stream()
            .map(purge -> Optional.ofNullable(purge.byName()).map(DedupKey::high))
            .toList();
    assertThat(hashes.get(1)).isPresent().isEqualTo(hashes.get(0)).isNotEqualTo(hashes.get(2));
    assertThat(hashes.get(3)).isEmpty();
  }

  @Test
  void anUnnumberedRepeatOfAPurgeSparesTheNextQueueAndANewPurgeDoesNot() {
    node.call("PurgeQueue", JOBS, attempt(DOTNET, 1));
    node.catalog.formerPurges = List.of(node.shards.callsOf(Call.Purge.class).getFirst().key());
    node.call("DeleteQueue", JOBS);
    node.call("CreateQueue", "{'QueueName':'jobs'}");
    node.call("SendMessage", SEND);

    assertThat(node.call("PurgeQueue", JOBS, attempt(DOTNET, 1)).status()).isEqualTo(403);

    node.catalog.formerPurges = List.of();
    assertThat(node.call("PurgeQueue", JOBS, attempt(DOTNET, 1)).status()).isEqualTo(200);
  }

  @Test
  void aDeletersSlowClockDoesNotLetARepeatedPurgeReachTheNextQueue() {
    String purge = node.request("PurgeQueue", JOBS, attempt(BOTO, 1));
    node.exchange(purge);
    node.catalog.formerPurges = List.of(node.shards.callsOf(Call.Purge.class).getFirst().key());
    node.loop.runFor(3_000);
    node.catalog.deletedSeconds = node.loop.wallMillis() / 1000;
    node.catalog.deletionSignedSeconds = node.catalog.deletedSeconds - 30;
    node.call("SendMessage", SEND);

    assertThat(node.exchange(purge).status()).isEqualTo(403);
  }

  @Test
  void aPurgeWithAnIdAndNoNumberIsRefusedOnlyIfTheDeletedQueueHadIt() {
    String[] repeated = {"User-Agent", BOTO, "amz-sdk-invocation-id", "one"};
    node.call("PurgeQueue", JOBS, repeated);
    node.catalog.formerPurges = List.of(node.shards.callsOf(Call.Purge.class).getFirst().key());
    node.catalog.deletedSeconds = node.loop.wallMillis() / 1000;
    node.call("SendMessage", SEND);

    assertThat(node.call("PurgeQueue", JOBS, "amz-sdk-invocation-id", "two").status())
        .isEqualTo(200);
    node.call("SendMessage", SEND);
    assertThat(node.call("PurgeQueue", JOBS, repeated).status()).isEqualTo(403);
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

  @Test
  void aPurgeWithNoIdThatTheDeletedQueueLocksOutIsRefusedWhateverTheWallClockSays() {
    String purge = node.request("PurgeQueue", JOBS, NO_ID);
    node.exchange(purge);
    var made = node.shards.callsOf(Call.Purge.class).getFirst().key();
    node.catalog.formerPurges = List.of(made);
    node.catalog.deletedSeconds = node.loop.wallMillis() / 1000 - 800;
    node.call("SendMessage", SEND);

    assertThat(node.exchange(purge).status()).isEqualTo(403);
  }

  @Test
  void aClientWithASlowClockCanPurgeAQueueThatItHasMadeAgain() {
    node.call("SendMessage", SEND);
    node.catalog.deletionSignedSeconds = node.loop.wallMillis() / 1000;
    String purge = node.request("PurgeQueue", JOBS, attempt(BOTO, 1));
    node.loop.runFor(10_000);
    node.catalog.deletedSeconds = node.loop.wallMillis() / 1000;

    assertThat(node.exchange(purge).status()).isEqualTo(200);
  }

  @ParameterizedTest
  @CsvSource({"queue, messageGroup", "messageGroup, queue"})
  void aSendLooksForItsKeyOfTheFormerDeduplicationScope(String before, String after) {
    String send =
        "{'QueueUrl':'a.fifo','MessageBody':'x','MessageGroupId':'g','MessageDeduplicationId':'17'}";
    node.catalog.nowSeconds = node.loop.wallMillis() / 1000;
    node.call(
        "CreateQueue",
        "{'QueueName':'a.fifo','Attributes':{'FifoQueue':'true','DeduplicationScope':'"
            + before
            + "'}}");
    node.call("TagQueue", "{'QueueUrl':'a.fifo','Tags':{'team':'a'}}");
    String original = node.call("SendMessage", send).text("/MessageId");
    assertThat(node.shards.callsOf(Call.FindSends.class)).isEmpty();
    node.call(
        "SetQueueAttributes",
        "{'QueueUrl':'a.fifo','Attributes':{'DeduplicationScope':'" + after + "'}}");

    assertThat(node.call("SendMessage", send).text("/MessageId")).isEqualTo(original);
    assertThat(node.call("SendMessage", send.replace("17", "18")).text("/MessageId"))
        .isNotEqualTo(original);
    assertThat(
            node.call("GetQueueAttributes", "{'QueueUrl':'a.fifo','AttributeNames':['All']}")
                .body())
        .doesNotContain("Changed");
  }

  @Test
  void aResendKeepsItsIdThoughAnotherGroupHasUsedItsDedupIdInTheWiderScope() {
    String send =
        "{'QueueUrl':'a.fifo','MessageBody':'x','MessageGroupId':'g','MessageDeduplicationId':'17'}";
    node.catalog.nowSeconds = node.loop.wallMillis() / 1000;
    node.call(
        "CreateQueue",
        "{'QueueName':'a.fifo','Attributes':{'FifoQueue':'true','DeduplicationScope':'messageGroup'}}");
    String original = node.call("SendMessage", send).text("/MessageId");
    node.call(
        "SetQueueAttributes", "{'QueueUrl':'a.fifo','Attributes':{'DeduplicationScope':'queue'}}");
    assertThat(node.call("SendMessage", send.replace("'g'", "'h'")).text("/MessageId"))
        .isNotEqualTo(original);

    assertThat(node.call("SendMessage", send).text("/MessageId")).isEqualTo(original);
  }

  private boolean lastSendRepeatsTheFirst() {
    return fateOfLastSend() == Fate.MERGED;
  }

  private enum Fate {
    STORED,
    MERGED,
    REFUSED
  }

  /** At a shard that has stored the first. */
  private Fate fateOfLastSend() {
    var first = node.shards.sentKeys().getFirst();
    var last = node.shards.sentKeys().getLast();
    if (last.high() != first.high()) return Fate.STORED;
    if (AttemptTag.isDoubtful(last.attempt()))
      return AttemptTag.areTwoSends(last.attempt(), first.attempt()) ? Fate.STORED : Fate.REFUSED;
    return AttemptTag.mayRepeat(last.attempt(), first.attempt()) ? Fate.MERGED : Fate.STORED;
  }

  private static Client numbering(String agent, boolean uniqueIds) {
    return new Client(agent, uniqueIds, List.of(attempt(agent, 1), attempt(agent, 2)));
  }

  private static String[] attempt(String agent, int number) {
    return new String[] {
      "User-Agent",
      agent,
      "amz-sdk-invocation-id",
      "id-1",
      "amz-sdk-request",
      "attempt=" + number + "; max=3"
    };
  }

  private static String[] php(String retry) {
    return new String[] {
      "User-Agent", "aws-sdk-php/3.391.0", "aws-sdk-invocation-id", "id-1", "aws-sdk-retry", retry
    };
  }

  @Test
  void aFirstAttemptFromTheSecondOfADeletionSparesTheNextQueue() {
    long signedSeconds = node.loop.wallMillis() / 1000;
    String held = node.request("PurgeQueue", JOBS, attempt(BOTO, 1));
    node.call("PurgeQueue", JOBS, attempt(BOTO, 2));
    node.catalog.formerPurges = List.of(node.shards.callsOf(Call.Purge.class).getFirst().key());
    node.catalog.deletedSeconds = signedSeconds;
    node.catalog.deletionSignedSeconds = signedSeconds;
    node.loop.runFor(3_500);
    node.call("SendMessage", SEND);

    node.exchange(held);

    assertThat(node.shards.callsOf(Call.Purge.class).getLast().mayBegin()).isFalse();
  }
}
