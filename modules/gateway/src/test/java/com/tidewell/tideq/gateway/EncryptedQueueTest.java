package com.tidewell.tideq.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Payloads;
import com.tidewell.tideq.api.Recipient;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.gateway.encryption.Keyring;
import com.tidewell.tideq.gateway.encryption.MasterKey;
import com.tidewell.tideq.gateway.encryption.PayloadCipher;
import com.tidewell.tideq.gateway.search.PayloadMatcher;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

class EncryptedQueueTest {
  private static final String URL = "'QueueUrl':'http://node.test/111122223333/";

  private final GatewaySettings settings =
      new GatewaySettings(TestNode.SECRET, null, 64 << 20, Integer.MAX_VALUE);
  private TestNode node = new TestNode(settings);

  @Test
  void aChangeOfSettingsHoldsForNewMessagesAndAllStayReadable() {
    create("jobs", "");
    send("jobs", "a");
    set("'SqsManagedSseEnabled':'false'");
    send("jobs", "b");
    set("'KmsMasterKeyId':'alias/aws/sqs'");
    send("jobs", "c");
    assertThat(attributes())
        .contains("\"SqsManagedSseEnabled\":\"false\"", "\"KmsDataKeyReusePeriodSeconds\":\"300\"");
    set("'SqsManagedSseEnabled':'true'");
    assertThat(attributes()).contains("\"SqsManagedSseEnabled\":\"true\"").doesNotContain("Kms");

    assertThat(encrypted()).containsExactly(true, false, true);
    assertThat(bodies(receive("jobs"))).containsExactly("a", "b", "c");
    assertThat(set("'SqsManagedSseEnabled':'true','KmsMasterKeyId':'alias/aws/sqs'").code())
        .isEqualTo("InvalidAttributeValue");
  }

  @Test
  void aProgramThatAskedTheLastReleaseForNoEncryptionStillFindsItsQueue() {
    create("jobs", "");

    assertThat(create("jobs", "'SqsManagedSseEnabled':'false'").status()).isEqualTo(200);
  }

  @Test
  void aChangedMessageIsHandedBackAndTheOthersAreServed() {
    create("jobs", "");
    List.of("a", "b", "c").forEach(body -> send("jobs", body));
    tamperWith(1);

    assertThat(bodies(receive("jobs"))).containsExactly("a", "c");
    assertThat(handedBack()).containsExactly("2: " + Call.Change.UNREADABLE);
  }

  @Test
  void inAFifoQueueNothingOvertakesIt() {
    create("jobs.fifo", "'FifoQueue':'true'");
    List.of("a", "b", "c").forEach(body -> send("jobs.fifo", body));
    tamperWith(1);

    assertThat(bodies(receive("jobs.fifo"))).containsExactly("a");
    assertThat(handedBack())
        .containsExactly("2: " + Call.Change.UNREADABLE, "3: " + Call.Change.UNSEEN);
  }

  @Test
  void aReceiveThatCanShowNothingSaysWhy() {
    create("jobs", "");
    String id = send("jobs", "a").text("/MessageId");
    tamperWith(0);

    assertThat(receive("jobs").code()).isEqualTo("KMS.InvalidStateException");
    assertThat(node.call("GetMessage", "{" + URL + "jobs','MessageId':'" + id + "'}").code())
        .isEqualTo("KMS.InvalidStateException");
    assertThat(handedBack()).containsExactly("1: " + Call.Change.UNREADABLE);
  }

  @Test
  void theFirstReceiveToMeetOneGetsTheSoundMessageBehindIt() {
    create("jobs", "");
    List.of("a", "b").forEach(body -> send("jobs", body));
    tamperWith(0);

    assertThat(bodies(node.call("ReceiveMessage", "{" + URL + "jobs'}"))).containsExactly("b");
    assertThat(handedBack()).containsExactly("1: " + Call.Change.UNREADABLE);
  }

  @Test
  void aReceiveNamesItsNodesKeysAndItsShardCanTellWhatThatCanRead() {
    create("jobs", "'VisibilityTimeout':'0'");
    use(key("e"));
    send("jobs", "a");
    send("jobs", "b");
    tamperWith(1);
    var withKey = settings.keyring().held().ids();
    assertThat(List.of(flawOf(0), flawOf(1))).containsExactly("null", "PAYLOAD_ALTERED");
    use(key("l"));

    var _ = receive("jobs");

    var named = requireNonNull(lastReceive().recipient());
    assertThat(lastReceive().visibilitySeconds()).isZero();
    assertThat(Recipient.hasKeyFor(stored(0), named.keyIds())).isFalse();
    assertThat(Recipient.hasKeyFor(stored(0), withKey)).isTrue();
    assertThat(flawOf(0)).isEqualTo("KEY_MISSING");
  }

  @Test
  void aShardFindsAnotherTenantsMessageAltered() {
    create("jobs", "");
    send("jobs", "own");
    replaceWithAStrangers();

    assertThat(flawOf(0)).isEqualTo("PAYLOAD_ALTERED");
    assertThat(settings.keyring().hasMetUnreadable(node.loop.wallMillis())).isTrue();
  }

  @Test
  void aNodeThatHasMetAnUnreadableMessageHasItsShardsLookFirst() {
    create("jobs", "");
    send("jobs", "a");
    tamperWith(0);

    var _ = receive("jobs");
    var _ = receive("jobs");

    assertThat(node.shards.callsOf(Call.Receive.class))
        .map(call -> requireNonNull(call.recipient()).isWary())
        .as("the first receive asks twice")
        .containsExactly(false, true, true);
  }

  @Test
  void aLongPollOutlastsTheAdditionOfAKeyAndThenItsRemoval() {
    create("jobs", "");
    node.shards.holding = true;
    var poll =
        node.connect()
            .write(node.request("ReceiveMessage", "{" + URL + "jobs','WaitTimeSeconds':20}"));
    use(key("e"));
    node.shards.holding = false;
    send("jobs", "a");
    node.shards.holding = true;

    node.shards.held.getFirst().completeExceptionally(new RefusedException(Refusal.KEY_MISSING));
    node.loop.runFor(1);
    assertThat(requireNonNull(lastReceive().recipient()).keyIds())
        .isEqualTo(settings.keyring().held().ids());
    use(key("l"));
    node.shards.held.getLast().complete(new Reply.Messages(node.shards.stored()));
    node.loop.runFor(1);

    assertThat(bodies(poll.read())).containsExactly("a");
  }

  @Test
  void anotherTenantsMessageIsServedOnlyIfItsQueueMayHaveBeenAnOrphan() {
    create("jobs", "");
    String id = send("jobs", "own").text("/MessageId");
    replaceWithAStrangers();

    node.catalog.heirAccount = FakeCatalog.TENANT.account();
    node.catalog.lostAccount = 7;
    assertThat(receive("jobs").code()).isEqualTo("KMS.InvalidStateException");
    node.catalog.lostAccount = FakeCatalog.STRANGER.account();
    assertThat(node.call("GetMessage", "{" + URL + "jobs','MessageId':'" + id + "'}").status())
        .isEqualTo(200);
  }

  @Test
  void norEvenThenIfItWasSentSinceTheLatestLoss() {
    node.catalog.heirAccount = FakeCatalog.TENANT.account();
    node.catalog.lostAccount = FakeCatalog.STRANGER.account();
    node.catalog.lossMark = 1L << 40;
    create("jobs", "");
    node.call("SendMessage", "{" + URL + "jobs','MessageBody':'" + "own".repeat(1_000) + "'}");
    assertThat(Payloads.expandedBytes(stored(0))).isGreaterThan(3_000);
    replaceWithAStrangers();

    assertThat(flawOf(0)).isEqualTo("PAYLOAD_ALTERED");
    node.catalog.lossMark = 1L << 41;
    assertThat(bodies(receive("jobs"))).containsExactly("own".repeat(1_000));
  }

  @Test
  @KnownBug("Someone who can write to data/ can move some messages to another tenant")
  void norIsAPublishedOneThatListsNoReaders() {
    create("jobs", "");
    node.call(
        "SendMessage",
        "{"
            + URL
            + "jobs','MessageBody':'a','MessageAttributes':{'xTopicArn':{'DataType':'String','StringValue':'t'}}}");
    replaceWithAStrangers();

    assertThat(bodies(receive("jobs"))).isEmpty();
  }

  @Test
  @KnownBug("A node that lacks a master key refuses calls for good, and raises no alert")
  void aSendThatAnotherNodeCouldEncryptMayBeRetried() {
    create("jobs", "");
    use(key("e"));
    settings.keyring().hold(List.of());

    assertThat(send("jobs", "a").status()).isEqualTo(503);
  }

  /** Encrypts the first message for another account. An xTopicArn becomes a topic's mark. */
  private void replaceWithAStrangers() {
    var stored = node.shards.stored().getFirst().payload();
    String plain = new String(TestNode.decrypted(stored).toArray(), ISO_8859_1);
    var keyring = new Keyring(TestNode.SECRET);
    var cipher = new PayloadCipher(keyring);
    var out = new Encoder(0);
    cipher.begin(out, keyring.keys().getFirst(), FakeCatalog.STRANGER.account());
    int text = out.size();
    out.raw(Bytes.wrap(plain.replace("xTopicArn", "~TopicArn").getBytes(ISO_8859_1)));
    cipher.finish(out, 0, text, text);
    assertThat(out.size()).isEqualTo(stored.length());
    System.arraycopy(out.array(), 0, stored.array(), stored.offset(), out.size());
  }

  private static MasterKey key(String letter) {
    return new MasterKey(MasterKey.DEFAULT_ALIAS, Bytes.utf8(letter.repeat(32)));
  }

  /** In place of any other that was added. */
  private void use(MasterKey key) {
    settings.keyring().hold(List.of(key));
    var _ = node.tenants.useMasterKey(key.alias(), key.id(), null);
  }

  private Decoder stored(int index) {
    return new Decoder(node.shards.stored().get(index).payload());
  }

  private String flawOf(int index) {
    var matcher =
        new PayloadMatcher(settings.keyring(), TestNode.SECRET, node.catalog::mayHaveInherited);
    return String.valueOf(
        matcher.authenticate(stored(index), 111122223333L, node.loop.wallMillis()));
  }

  private Call.Receive lastReceive() {
    return node.shards.callsOf(Call.Receive.class).getLast();
  }

  private void tamperWith(int index) {
    var payload = node.shards.stored().get(index).payload();
    payload.array()[payload.offset() + payload.length() - 17] ^= 1;
  }

  private List<String> handedBack() {
    node.loop.runFor(1);
    return node.shards.callsOf(Call.ChangeVisibility.class).stream()
        .flatMap(call -> call.changes().stream())
        .map(change -> change.receipt().sequence() + ": " + change.visibilitySeconds())
        .toList();
  }

  private List<Boolean> encrypted() {
    return node.shards.stored().stream()
        .map(message -> message.payload().toArray()[0] == Payloads.ENCRYPTED)
        .toList();
  }

  private static List<String> bodies(Answer answer) {
    return answer.json().findValuesAsString("Body");
  }

  private Answer create(String name, String attributes) {
    return node.call(
        "CreateQueue", "{'QueueName':'" + name + "','Attributes':{" + attributes + "}}");
  }

  private Answer set(String attributes) {
    return node.call("SetQueueAttributes", "{" + URL + "jobs','Attributes':{" + attributes + "}}");
  }

  private String attributes() {
    return node.call("GetQueueAttributes", "{" + URL + "jobs','AttributeNames':['All']}").body();
  }

  private Answer send(String name, String body) {
    return node.call(
        "SendMessage",
        "{%s%s','MessageBody':'%s','MessageGroupId':'g','MessageDeduplicationId':'%s'}"
            .formatted(URL, name, body, body));
  }

  private Answer receive(String name) {
    return node.call("ReceiveMessage", "{" + URL + name + "','MaxNumberOfMessages':10}");
  }
}
