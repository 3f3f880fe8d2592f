package com.tidewell.tideq.gateway;

import static com.tidewell.tideq.gateway.SdkRequests.BOTO;
import static com.tidewell.tideq.gateway.SdkRequests.CPP;
import static com.tidewell.tideq.gateway.SdkRequests.DOTNET;
import static com.tidewell.tideq.gateway.SdkRequests.JOBS;
import static com.tidewell.tideq.gateway.SdkRequests.KOTLIN;
import static com.tidewell.tideq.gateway.SdkRequests.NEW_RUBY;
import static com.tidewell.tideq.gateway.SdkRequests.NO_ID;
import static com.tidewell.tideq.gateway.SdkRequests.PHP;
import static com.tidewell.tideq.gateway.SdkRequests.RUBY;
import static com.tidewell.tideq.gateway.SdkRequests.SEND;
import static com.tidewell.tideq.gateway.SdkRequests.attempt;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.retry.AttemptStamp;
import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.base.AttemptTag;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the gateway makes of the headers that each client sends with a call and with its retry. */
class RetriesTest {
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

  @Test
  void equalSendsWithNoIdAreTwoSends() {
    for (int i = 0; i < 2; i++) node.call("SendMessage", SEND, NO_ID);

    assertThat(lastSendRepeatsTheFirst()).isFalse();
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

  private static String[] php(String retry) {
    return new String[] {
      "User-Agent", "aws-sdk-php/3.391.0", "aws-sdk-invocation-id", "id-1", "aws-sdk-retry", retry
    };
  }
}
