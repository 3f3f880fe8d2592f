package com.tidewell.tideq.gateway;

import static com.tidewell.tideq.gateway.FakeCatalog.STRANGER;
import static com.tidewell.tideq.gateway.FakeCatalog.TENANT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Matcher.Result;
import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.api.topic.Publication;
import com.tidewell.tideq.api.topic.Topics;
import com.tidewell.tideq.gateway.encryption.Keyring;
import com.tidewell.tideq.gateway.search.PayloadMatcher;
import com.tidewell.tideq.gateway.settings.QueueName;
import com.tidewell.tideq.gateway.topic.Subscription;
import com.tidewell.tideq.gateway.topic.Subscriptions;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A topic's encrypted copy lies in another tenant's queue, rightly or through a change on disk. */
class MovedCopyTest {
  private static final String TOPIC = "'TopicArn':'arn:aws:sns:eu-west-1:111122223333:events'";
  private static final String ADMITS_TOPICS =
      "{'Statement':{'Effect':'Allow','Principal':{'Service':'sns.amazonaws.com'},'Action':'*'}}";

  private final TestNode node = new TestNode();

  MovedCopyTest() {
    sns("CreateTopic", "'Name':'events'");
    node.call("CreateQueue", "{'QueueName':'inbox'}");
    asStranger(
        "CreateQueue",
        "'QueueName':'inbox','Attributes':{'Policy':'" + ADMITS_TOPICS.replace("'", "\\'") + "'}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTenantThatItWasNotAddressedToCanNeitherReadNorSearchIt(boolean raw) {
    publishTo(TENANT.account(), raw);
    putTheCopyInTheStrangersQueue();

    assertThat(asStranger("ReceiveMessage", "'QueueUrl':'inbox'").code())
        .isEqualTo("KMS.InvalidStateException");
    assertThat(search()).isEqualTo(Result.UNREADABLE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itsAddresseeCanAndIsShownNoListOfReaders(boolean raw) {
    publishTo(STRANGER.account(), raw);
    putTheCopyInTheStrangersQueue();

    assertThat(
            asStranger("ReceiveMessage", "'QueueUrl':'inbox','MessageAttributeNames':['All']")
                .body())
        .contains("invoice")
        .doesNotContain("MessageAttributes");
    assertThat(search()).isEqualTo(Result.MATCH);
  }

  @Test
  void norCanItIfVeryManyOthersWereAddressed() {
    var settings = node.catalog.queue(STRANGER.account(), "inbox").join().settings();
    var others =
        LongStream.rangeClosed(1, 100)
            .mapToObj(account -> node.catalog.create(account, "inbox", settings).join())
            .toList();
    for (var queue : others) {
      var subscription = Subscription.of(TENANT.account(), QueueName.of(queue));
      node.catalog
          .update(
              TENANT.account(),
              Topics.entryName("events"),
              topic -> Subscriptions.put(topic, subscription, List.of(queue)),
              null)
          .join();
    }
    node.connect()
        .write(node.request(TENANT, "AmazonSNS.Publish", "{" + TOPIC + ",'Message':'invoice'}"));
    node.loop.runFor(1_000);
    putTheCopyInTheStrangersQueue();

    assertThat(asStranger("ReceiveMessage", "'QueueUrl':'inbox'").code())
        .isEqualTo("KMS.InvalidStateException");
    assertThat(search()).isEqualTo(Result.UNREADABLE);
  }

  @Test
  void afterALossItIsOpenOnlyIfAQueueThatItWasMeantForMayHaveBeenGivenAway() {
    publishTo(TENANT.account(), /* raw= */ true);
    putTheCopyInTheStrangersQueue();

    node.catalog.lostAccount = 7;
    assertThat(search()).isEqualTo(Result.UNREADABLE);
    node.catalog.lostAccount = TENANT.account();
    assertThat(search()).as("it went to another tenant").isEqualTo(Result.UNREADABLE);
    node.catalog.heirAccount = STRANGER.account();
    assertThat(search()).isEqualTo(Result.MATCH);
  }

  @Test
  void aSearchDoesNotSeeANotificationsListOfReaders() {
    publishTo(TENANT.account(), /* raw= */ false);
    var publication = new Publication(node.shards.stored().getFirst().payload());

    node.call("SearchMessages", "{'QueueUrl':'inbox','Attributes':{'~To':''}}");

    assertThat(
            new PayloadMatcher(
                    new Keyring(TestNode.SECRET), TestNode.SECRET, node.catalog::mayHaveInherited)
                .compile(node.shards.callsOf(Call.Search.class).getLast().criteria())
                .apply(publication.payloadOfCopy(publication.addressee(0), 64, 1)))
        .isEqualTo(Result.NO_MATCH);
  }

  @Test
  void aSubscriptionShowsTheDenialThatPublishesGoBy() {
    publishTo(STRANGER.account(), /* raw= */ true);
    node.catalog.amidAChange = node.catalog.queue(STRANGER.account(), "inbox").join();

    asStranger("SetQueueAttributes", "'QueueUrl':'inbox','Attributes':{'Policy':''}");

    var listing = node.request(TENANT, "AmazonSNS.ListSubscriptionsByTopic", "{" + TOPIC + "}");
    assertThat(node.exchange(listing).body()).contains("MessagesWaiting").doesNotContain("denied");
  }

  private void publishTo(long account, boolean raw) {
    sns(
        "Subscribe",
        "%s,'Protocol':'sqs','Endpoint':'%s','Attributes':{'RawMessageDelivery':'%s'}"
            .formatted(TOPIC, new QueueName(account, "inbox").arn(""), raw));
    sns("Publish", TOPIC + ",'Message':'invoice'");
  }

  private void putTheCopyInTheStrangersQueue() {
    var publication = new Publication(node.shards.stored().getFirst().payload());
    var copy =
        new Call.Outgoing(
            new DedupKey(1, 1, 0), 0, publication.payloadOfCopy(publication.addressee(0), 64, 1));
    var queue = node.catalog.queue(STRANGER.account(), "inbox").join();
    node.shards.call(queue, queue.parts().getFirst(), new Call.Send(List.of(copy))).join();
  }

  private Result search() {
    asStranger("SearchMessages", "'QueueUrl':'inbox','Text':'invoice'");
    var search = node.shards.callsOf(Call.Search.class).getLast();
    var copy = node.shards.callsOf(Call.Send.class).getLast().messages().getFirst();
    return new PayloadMatcher(
            new Keyring(TestNode.SECRET), TestNode.SECRET, node.catalog::mayHaveInherited)
        .compile(search.criteria())
        .apply(copy.payload());
  }

  private void sns(String action, String members) {
    var answer = node.exchange(node.request(TENANT, "AmazonSNS." + action, "{" + members + "}"));
    assertThat(answer.code()).as(answer.body()).isEmpty();
  }

  @CanIgnoreReturnValue
  private Answer asStranger(String action, String members) {
    return node.exchange(node.request(STRANGER, "AmazonSQS." + action, "{" + members + "}"));
  }
}
