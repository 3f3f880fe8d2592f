package com.tidewell.tideq.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Payloads;
import com.tidewell.tideq.api.retry.AttemptStamp;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.gateway.encryption.Keyring;
import com.tidewell.tideq.gateway.encryption.MasterKey;
import com.tidewell.tideq.gateway.encryption.PayloadCipher;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

class EncryptedQueueTest {
  private static final String URL = "'QueueUrl':'http://node.test/111122223333/";

  private TestNode node = new TestNode();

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
  void withATimeoutOfZeroOnlyWhatTheNodeCanReadBecomesVisibleAtOnce() {
    var settings = new GatewaySettings(TestNode.SECRET, null, 64 << 20, Integer.MAX_VALUE);
    node = new TestNode(settings);
    var earlier = new MasterKey(MasterKey.DEFAULT_ALIAS, Bytes.utf8("e".repeat(32)));
    var later = new MasterKey(MasterKey.DEFAULT_ALIAS, Bytes.utf8("l".repeat(32)));
    create("jobs", "'VisibilityTimeout':'0'");
    for (var key : List.of(earlier, later)) {
      settings.keyring().hold(List.of(key));
      var _ = node.tenants.useMasterKey(key.alias(), key.id(), null);
      send("jobs", key.id() == earlier.id() ? "a" : "b");
    }

    assertThat(bodies(receive("jobs"))).containsExactly("b");
    assertThat(node.shards.callsOf(Call.Receive.class).getLast().visibilitySeconds()).isPositive();
    assertThat(handedBack()).containsExactly("2: 0", "1: " + Call.Change.UNREADABLE);
    assertThat(node.shards.callsOf(Call.ChangeVisibility.class).getFirst().stamp())
        .isEqualTo(AttemptStamp.OF_ITS_RECEIVE);
  }

  @Test
  @KnownBug(
      "With a timeout of 0, a message beside one that was altered on disk can become a dead letter unseen")
  void withATimeoutOfZeroNoOtherReceiveCanMakeADeadLetterOfAChangedMessage() {
    create("dead", "");
    String policy =
        "{\\'deadLetterTargetArn\\':\\'arn:aws:sqs:x:111122223333:dead\\',\\'maxReceiveCount\\':1}";
    assertThat(create("jobs", "'VisibilityTimeout':'0','RedrivePolicy':'" + policy + "'").status())
        .isEqualTo(200);
    send("jobs", "a");
    tamperWith(0);

    assertThat(receive("jobs").code()).isEqualTo("KMS.InvalidStateException");

    assertThat(node.shards.callsOf(Call.Receive.class))
        .allMatch(call -> call.visibilitySeconds() > 0);
    assertThat(handedBack()).containsExactly("1: " + Call.Change.UNREADABLE);
  }

  @Test
  void aWorkerThatWasToldOfUnreadableMessagesGetsThoseBehindThemNext() {
    create("jobs", "");
    for (int i = 0; i < 200; i++) {
      send("jobs", "changed-" + i);
      tamperWith(i);
    }
    send("jobs", "sound");
    var _ = receive("jobs");

    assertThat(bodies(receive("jobs"))).containsExactly("sound");
    assertThat(handedBack()).hasSize(200).doesNotHaveDuplicates();
  }

  @Test
  void anotherTenantsMessageIsServedOnlyIfItsQueueMayHaveBeenAnOrphan() {
    create("jobs", "");
    String id = send("jobs", "own").text("/MessageId");
    replaceWithAStrangers();

    node.catalog.lostAccount = 7;
    assertThat(receive("jobs").code()).isEqualTo("KMS.InvalidStateException");
    node.catalog.lostAccount = FakeCatalog.STRANGER.account();
    assertThat(node.call("GetMessage", "{" + URL + "jobs','MessageId':'" + id + "'}").status())
        .isEqualTo(200);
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
