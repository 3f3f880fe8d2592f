package com.tidewell.tideq.simulator.http;

import static com.tidewell.tideq.simulator.http.Scene.admin;
import static com.tidewell.tideq.simulator.http.Scene.keyIn;
import static com.tidewell.tideq.simulator.http.Scene.signedBy;
import static com.tidewell.tideq.simulator.http.Scene.useOf;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.api.AccessKey;
import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.gateway.actions.Actions;
import com.tidewell.tideq.gateway.actions.Operation.Effect;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One node's copy of the catalog lags behind a change, and it is called as soon as that ends. */
class LaggingCopyTest {
  private static final int LAGGARD = 5;
  private static final long LAG_MILLIS = 2_000;
  private static final String OWNER = "111111111111";
  private static final String GUEST = "222222222222";
  private static final String URL = "http://node.test/" + OWNER + "/jobs";
  private static final String TOPIC = "arn:aws:sns:eu-west-1:" + OWNER + ":news";

  /** They need a loss, a saved catalog or a file of master keys, which this cluster lacks. */
  private static final List<String> UNSTAGED =
      List.of(
          "admin RestoreCatalog",
          "admin RestoreOrphan",
          "admin DeleteOrphan",
          "admin UseMasterKey");

  private final Scene scene = new Scene();
  private final List<String> staged = new ArrayList<>(UNSTAGED);
  private final List<String> wrong = new ArrayList<>();

  @Test
  void noChangeOfTheCatalogIsAnsweredBeforeThatNodeGoesByIt() {
    var owner = changeKeys();
    var guest =
        keyIn(scene.demand(admin("CreateTenant", "{'name':'guest','accountId':'%s'}", GUEST)));
    changeTenant(owner);
    changeQueue(owner, guest);
    changeTopic(owner, guest);
    check(Request.sqs(owner, "DeleteQueue", "QueueUrl", URL), send(owner), "NonExistentQueue");
    check(admin("RemoveTenant", "{'name':'acme','graceSeconds':0}"), useOf(owner), " 403 ");
    changeAdminKeys();

    assertThat(wrong).isEmpty();
    assertThat(staged)
        .as("each action that changes what nodes answer needs a step here")
        .containsAll(
            Stream.of(
                    Effect.ADDS_ROWS,
                    Effect.CHANGES_ROUTES,
                    Effect.CHANGES_EVERY_NODE,
                    Effect.ENDS_KEYS)
                .flatMap(effect -> Actions.targetsWith(effect).stream())
                .map(LaggingCopyTest::nameOf)
                .toList());
  }

  @Test
  void aTenantIsNotToldThatAKeyHasEndedWhileANodeThatIsCutOffTakesIt() {
    var owner = keyIn(scene.demand(admin("CreateTenant", "{'name':'acme'}")));
    var made = keyIn(scene.demand(Request.iam(owner, "CreateAccessKey")));
    assertThat(scene.ask(LAGGARD, useOf(made)).status()).isEqualTo(200);
    scene.world.network.isolate(LAGGARD);

    var answer = scene.ask(1, Request.iam(owner, "DeleteAccessKey", "AccessKeyId", made.id()));

    assertThat(answer.status()).isEqualTo(503);
    assertThat(answer.body()).contains("The change is made", "[5]");
    assertThat(scene.ask(1, useOf(made)).status()).isEqualTo(403);
  }

  private AccessKey changeKeys() {
    var owner = checkNewKey(admin("CreateTenant", "{'name':'acme','accountId':'%s'}", OWNER));
    var given = checkNewKey(admin("CreateKey", "{'tenant':'acme'}"));
    var rotation = admin("RotateKey", "{'accessKey':'%s','graceSeconds':0}", given.id());
    var next = keyIn(check(rotation, useOf(given), " 403 "));
    check(admin("RevokeKey", "{'accessKey':'%s'}", next.id()), useOf(next), " 403 ");
    checkNewKey(Request.iam(owner, "CreateLimitedAccessKey"));
    var made = checkNewKey(Request.iam(owner, "CreateAccessKey"));
    var update = Request.iam(owner, "UpdateAccessKey", "AccessKeyId", made.id());
    check(update.with("Status", "Inactive"), useOf(made), " 403 ");
    check(update.with("Status", "Active"), useOf(made), " 200 ");
    check(Request.iam(owner, "DeleteAccessKey", "AccessKeyId", made.id()), useOf(made), " 403 ");
    return owner;
  }

  private void changeTenant(AccessKey owner) {
    var trust = ",'issuer':'https://localhost','subject':'s','audience':'a'";
    var described = admin("DescribeTenant", "{'name':'acme'}");
    check(admin("CreateRole", "{'tenant':'acme','name':'app'%s}", trust), described, "role/app");
    check(admin("DeleteRole", "{'tenant':'acme','name':'app'}"), described, "\"roles\":[]");
    check(admin("SuspendTenant", "{'name':'acme'}"), useOf(owner), " 403 ");
    check(admin("ResumeTenant", "{'name':'acme'}"), useOf(owner), " 200 ");

    scene.demand(admin("SetQuotas", "{'name':'acme','requestsPerSecond':1}"));
    scene.world.simulation.runFor(1_000);
    change(admin("SetQuotas", "{'name':'acme','requestsPerSecond':1000000}"));
    for (int call = 0; call < 10; call++) expect("SetQuotas", useOf(owner), " 200 ");
    catchUp();
  }

  private void changeQueue(AccessKey owner, AccessKey guest) {
    Function<String, Request> on = action -> Request.sqs(owner, action, "QueueUrl", URL);
    check(Request.sqs(owner, "CreateQueue", "QueueName", "jobs"), send(owner), " 200 ");
    var grant =
        on.apply("AddPermission")
            .with("Label", "l", "AWSAccountId.1", GUEST, "ActionName.1", "SendMessage");
    check(grant, send(guest), " 200 ");
    check(on.apply("RemovePermission").with("Label", "l"), send(guest), " 400 ");
    check(
        on.apply("TagQueue").with("Tag.1.Key", "k", "Tag.1.Value", "v"),
        on.apply("ListQueueTags"),
        ">k<");
    check(on.apply("UntagQueue").with("TagKey.1", "k"), on.apply("ListQueueTags"), "!>k<");
    var limit = on.apply("SetQueueAttributes").with("Attribute.1.Name", "MaximumMessageSize");
    var large = on.apply("SendMessage").with("MessageBody", "x".repeat(2_000));
    check(limit.with("Attribute.1.Value", "1024"), large, " 400 ");
    check(limit.with("Attribute.1.Value", "4096"), large, " 200 ");
  }

  private void changeTopic(AccessKey owner, AccessKey guest) {
    Function<String, Request> on = action -> Request.sns(owner, action, "TopicArn", TOPIC);
    Function<AccessKey, Request> publish =
        key -> Request.sns(key, "Publish", "TopicArn", TOPIC, "Message", "m");
    check(Request.sns(owner, "CreateTopic", "Name", "news"), publish.apply(owner), " 200 ");
    var grant =
        on.apply("AddPermission")
            .with("Label", "l", "AWSAccountId.member.1", GUEST, "ActionName.member.1", "Publish");
    check(grant, publish.apply(guest), " 200 ");
    check(on.apply("RemovePermission").with("Label", "l"), publish.apply(guest), "! 200 ");
    var rename =
        on.apply("SetTopicAttributes")
            .with("AttributeName", "DisplayName", "AttributeValue", "Shown");
    check(rename, on.apply("GetTopicAttributes"), "Shown");

    Function<String, Request> tags = action -> Request.sns(owner, action, "ResourceArn", TOPIC);
    var tag = tags.apply("TagResource").with("Tags.member.1.Key", "k", "Tags.member.1.Value", "v");
    check(tag, tags.apply("ListTagsForResource"), ">k<");
    check(
        tags.apply("UntagResource").with("TagKeys.member.1", "k"),
        tags.apply("ListTagsForResource"),
        "!>k<");

    var listing = on.apply("ListSubscriptionsByTopic");
    var subscribe =
        on.apply("Subscribe")
            .with("Protocol", "sqs", "Endpoint", "arn:aws:sqs:eu-west-1:" + OWNER + ":jobs");
    String arn = check(subscribe, listing, ":jobs").first("SubscriptionArn");
    Function<String, Request> of = action -> Request.sns(owner, action, "SubscriptionArn", arn);
    var filter =
        of.apply("SetSubscriptionAttributes")
            .with("AttributeName", "FilterPolicy", "AttributeValue", "{\"colour\":[\"red\"]}");
    check(filter, of.apply("GetSubscriptionAttributes"), "colour");
    check(of.apply("Unsubscribe"), listing, "!:jobs");
    check(on.apply("DeleteTopic"), publish.apply(owner), " 404 ");
  }

  private void changeAdminKeys() {
    var use = admin("NodeInfo", "{}");
    var lesser = keyIn(change(admin("CreateAdminKey", "{'role':'watch'}")));
    expect("CreateAdminKey", signedBy(lesser, use), " 200 ");
    catchUp();
    check(
        admin("RevokeAdminKey", "{'accessKey':'%s'}", lesser.id()), signedBy(lesser, use), " 403 ");
    var next = keyIn(scene.demand(admin("CreateAdminKey", "{}")));
    check(signedBy(next, admin("ExpireOtherAdminKeys", "{'graceSeconds':0}")), use, " 403 ");
  }

  private static Request send(AccessKey key) {
    return Request.sqs(key, "SendMessage", "QueueUrl", URL, "MessageBody", "job");
  }

  @CanIgnoreReturnValue
  private AccessKey checkNewKey(Request creation) {
    var key = keyIn(change(creation));
    expect(creation.action(), useOf(key), " 200 ");
    catchUp();
    return key;
  }

  @CanIgnoreReturnValue
  private Response check(Request change, Request probe, String expected) {
    var answer = change(change);
    expect(change.action(), probe, expected);
    catchUp();
    return answer;
  }

  @CanIgnoreReturnValue
  private Response change(Request change) {
    var target = change.headers().get("x-amz-target");
    staged.add(target != null ? nameOf(target) : change.service() + " " + change.action());
    scene.world.network.starve(LAGGARD, Ports.CATALOG);
    scene.world.simulation.afterMillis(LAG_MILLIS, scene.world.network::heal);
    return scene.demand(change);
  }

  /** The answer must have that text, or lack what follows an exclamation mark. */
  private void expect(String action, Request probe, String expected) {
    var answer = scene.ask(LAGGARD, probe);
    boolean isRight =
        expected.startsWith("!")
            ? !answer.text().contains(expected.substring(1))
            : answer.text().contains(expected);
    if (!isRight || answer.status() >= 500)
      wrong.add("after %s, %s got %s".formatted(action, probe.action(), answer));
  }

  private void catchUp() {
    scene.world.simulation.runFor(3 * LAG_MILLIS);
  }

  private static String nameOf(String target) {
    return target
        .replace("TideqAdmin.", "admin ")
        .replace("AmazonSQS.", "sqs ")
        .replaceFirst("^AWSIdentity.*\\.", "iam ")
        .replaceFirst("^.*\\.", "sns ");
  }
}
