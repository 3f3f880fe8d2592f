package com.tidewell.tideq.simulator.http;

import com.tidewell.tideq.api.AccessKey;
import com.tidewell.tideq.simulator.http.QueueLedger.Message;
import com.tidewell.tideq.simulator.http.QueueLedger.Policy;
import com.tidewell.tideq.simulator.world.Dice;
import com.tidewell.tideq.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A tenant that sends and publishes while it changes its queues, and a guest of one of them. */
public final class Shop {
  private static final long OWNER = 111_111_111_111L;
  private static final long GUEST = 222_222_222_222L;
  private static final long BILLED = 333_333_333_333L;
  private static final long KEYED = 444_444_444_444L;
  private static final long FLOODING = 555_555_555_555L;
  private static final long LEAVING = 666_666_666_666L;
  private static final String TOPIC = "arn:aws:sns:eu-west-1:" + OWNER + ":news";
  private static final List<String> COLOURS = List.of("red", "blue");
  private static final List<String> RED = List.of("red");

  private final World world;
  private final Dice dice;
  private final Sdk sdk;
  private final AccessKey owner;
  private final AccessKey guest;
  private final Bill bill;
  private final KeyLedger keys;
  private final @Nullable Flood flood;
  private final Leaver leaver;
  private final List<QueueLedger> queues = new ArrayList<>();
  private final List<Message> publishes = new ArrayList<>();
  private int messages;

  /** The cluster must be sound, and have met no fault yet. */
  public Shop(World world) {
    this.world = world;
    dice = world.dice;
    sdk = new Sdk(world);
    owner = createTenant(OWNER);
    guest = createTenant(GUEST);
    bill = new Bill(world, sdk, createTenant(BILLED));
    keys = new KeyLedger(world, sdk, "t" + KEYED, createTenant(KEYED));
    leaver = new Leaver(world, sdk, "t" + LEAVING, createTenant(LEAVING));
    flood = dice.oneIn(3) ? new Flood(world, sdk, "t" + FLOODING, createTenant(FLOODING)) : null;
  }

  /** The time by which requests are signed. */
  public long wallMillis() {
    return sdk.wallMillis();
  }

  /** Makes the queues and the topic, and sets the clients going. */
  public void open() {
    sdk.demand(Request.sns(owner, "CreateTopic", "Name", "news"));
    var plain = createQueue("plain");
    var shared = createQueue("shared");
    var passing = createQueue("passing");
    // Several, since a purge or a deletion hides what the one before it did wrong.
    var purged = List.of(createQueue("purged1"), createQueue("purged2"), createQueue("purged3"));
    var remade = List.of(createQueue("remade1"), createQueue("remade2"));
    String subscription = subscribeForGood(plain);
    var _ = subscribeForGood(shared);
    for (var queue : remade) {
      var _ = subscribeForGood(queue);
    }

    sdk.isRough = true;
    bill.open();
    keys.open();
    if (flood != null) flood.open();
    leaver.open();
    keep(this::publish);
    keep(() -> send(shared, guest));
    for (var queue : queues) keep(() -> send(queue, owner));
    soon(() -> changePolicy(shared));
    soon(() -> changeFilter(plain, subscription));
    soon(() -> comeAndGo(passing));
    for (var queue : purged) sdk.after(dice.between(1, 12_000), () -> purge(queue));
    for (var queue : remade) sdk.after(dice.between(1, 8_000), () -> remake(queue));
  }

  /** Clients finish what they have begun. */
  public void close() {
    sdk.isRough = false;
  }

  /** Empties the queues of a mended cluster, and holds each to its ledger. */
  public void judge() {
    sdk.awaitQuiet();
    keys.judge();
    leaver.judge();
    if (flood != null) flood.judge();
    bill.judge();
    publishes.forEach(QueueLedger::judgeIds);
    // For the topic's last copies.
    world.simulation.runFor(15_000);
    for (var queue : queues) queue.judge(publishes, drain(queue));
  }

  private AccessKey createTenant(long account) {
    String json = "{\"name\":\"t%s\",\"accountId\":\"%s\"}".formatted(account, account);
    var made = sdk.demand(Request.admin("CreateTenant", json)).result;
    return new AccessKey(made.first("accessKey"), made.first("secretKey"), account);
  }

  private QueueLedger createQueue(String name) {
    var queue = new QueueLedger(name, world.trace);
    sdk.demand(creation(queue));
    queues.add(queue);
    return queue;
  }

  private String subscribeForGood(QueueLedger queue) {
    var call = sdk.demand(subscription(queue, COLOURS));
    queue.colours.note(call, COLOURS);
    return call.result.first("SubscriptionArn");
  }

  private void send(QueueLedger queue, AccessKey key) {
    queue.sends.add(
        message(Request.sqs(key, "SendMessage", "QueueUrl", url(queue)), "MessageBody", ""));
  }

  private void publish() {
    String colour = dice.anyOf(COLOURS);
    var request =
        Request.sns(owner, "Publish", "TopicArn", TOPIC)
            .with("MessageAttributes.entry.1.Name", "colour")
            .with("MessageAttributes.entry.1.Value.DataType", "String")
            .with("MessageAttributes.entry.1.Value.StringValue", colour);
    publishes.add(message(request, "Message", colour));
  }

  private Message message(Request bare, String bodyParameter, String colour) {
    String body = "m" + ++messages;
    boolean hasDedupId = dice.oneIn(4);
    var request = bare.with(bodyParameter, body);
    if (hasDedupId) request = request.with("MessageDeduplicationId", body);
    return new Message(
        sdk.call(request, anyId(), _ -> {}), body, colour, hasDedupId, bare.key().equals(guest));
  }

  private void purge(QueueLedger queue) {
    queue.purges.add(sdk.call(on(queue, "PurgeQueue"), anyId(), _ -> {}));
  }

  private void remake(QueueLedger queue) {
    Runnable create =
        () -> insist(creation(queue), call -> queue.exists.note(call, true), () -> {});
    var deletion = sdk.call(on(queue, "DeleteQueue"), anyId(), _ -> soon(create));
    queue.deletions.add(deletion);
    queue.exists.note(deletion, false);
  }

  private void changePolicy(QueueLedger queue) {
    var policy = dice.anyOf(List.of(Policy.values()));
    String document =
        switch (policy) {
          case OWNER -> "";
          case OWNER_AND_GUEST -> statement("Allow", "{\"AWS\":\"" + GUEST + "\"}");
          case NOBODY -> statement("Deny", "\"*\"");
        };
    var request =
        on(queue, "SetQueueAttributes")
            .with("Attribute.1.Name", "Policy", "Attribute.1.Value", document);
    queue.policy.note(sdk.call(request, anyId(), _ -> soon(() -> changePolicy(queue))), policy);
  }

  private void changeFilter(QueueLedger queue, String arn) {
    var colours = dice.anyOf(List.of(COLOURS, RED, List.of("blue")));
    var request =
        Request.sns(owner, "SetSubscriptionAttributes", "SubscriptionArn", arn)
            .with("AttributeName", "FilterPolicy", "AttributeValue", filter(colours));
    queue.colours.note(
        sdk.call(request, anyId(), _ -> soon(() -> changeFilter(queue, arn))), colours);
  }

  private void comeAndGo(QueueLedger queue) {
    var calls = new ArrayList<Call>();
    insist(
        subscription(queue, RED),
        call -> {
          calls.add(call);
          queue.colours.note(call, RED);
        },
        () -> soon(() -> unsubscribe(queue, calls.getLast())));
  }

  private void unsubscribe(QueueLedger queue, Call subscribe) {
    String arn = subscribe.result.first("SubscriptionArn");
    var request = Request.sns(owner, "Unsubscribe", "SubscriptionArn", arn);
    queue.colours.note(
        sdk.call(request, anyId(), _ -> soon(() -> comeAndGo(queue))),
        List.of(),
        other -> mayHaveReplaced(subscribe, other));
  }

  /**
   * Whether another call may have made a subscription that took the place of this one. A queue has
   * one at a time, so any that was made before this call began had ended by then.
   */
  private static boolean mayHaveReplaced(Call subscribe, Call other) {
    String arn = subscribe.result.first("SubscriptionArn");
    return other.settledMillis() > subscribe.startMillis
        && other.successes().anyMatch(each -> !each.response.first("SubscriptionArn").equals(arn));
  }

  /** Makes new calls until one succeeds, or the shop closes. */
  private void insist(Request request, Consumer<Call> note, Runnable then) {
    note.accept(
        sdk.call(
            request,
            anyId(),
            result -> {
              if (result.isSuccess()) then.run();
              else soon(() -> insist(request, note, then));
            }));
  }

  private List<String> drain(QueueLedger queue) {
    if (!queue.deletions.isEmpty()) queue.exists.note(sdk.demand(creation(queue)), true);
    var receive =
        on(queue, "ReceiveMessage")
            .with("MaxNumberOfMessages", "10", "VisibilityTimeout", "3600", "WaitTimeSeconds", "1");
    var bodies = new ArrayList<String>();
    while (true) {
      if (!bodies.addAll(sdk.demand(receive).result.all("Body"))) return bodies;
    }
  }

  private void keep(Runnable step) {
    sdk.after(
        dice.between(1, 500),
        () -> {
          if (!sdk.isRough) return;
          step.run();
          keep(step);
        });
  }

  private void soon(Runnable step) {
    if (sdk.isRough) sdk.after(dice.between(1, 2_500), step);
  }

  private Call.Id anyId() {
    return dice.anyOf(List.of(Call.Id.UNIQUE, Call.Id.UNIQUE, Call.Id.DOUBTFUL, Call.Id.NONE));
  }

  private Request on(QueueLedger queue, String action) {
    return Request.sqs(owner, action, "QueueUrl", url(queue));
  }

  private Request creation(QueueLedger queue) {
    return Request.sqs(owner, "CreateQueue", "QueueName", queue.name);
  }

  private Request subscription(QueueLedger queue, List<String> colours) {
    return Request.sns(owner, "Subscribe", "TopicArn", TOPIC, "Protocol", "sqs")
        .with("Endpoint", "arn:aws:sqs:eu-west-1:" + OWNER + ":" + queue.name)
        .with("Attributes.entry.1.key", "RawMessageDelivery", "Attributes.entry.1.value", "true")
        .with(
            "Attributes.entry.2.key", "FilterPolicy", "Attributes.entry.2.value", filter(colours));
  }

  private static String url(QueueLedger queue) {
    return "http://node.test/" + OWNER + "/" + queue.name;
  }

  private static String filter(List<String> colours) {
    return "{\"colour\":[\"" + String.join("\",\"", colours) + "\"]}";
  }

  private static String statement(String effect, String principal) {
    return "{\"Statement\":[{\"Effect\":\"%s\",\"Principal\":%s,\"Action\":\"sqs:SendMessage\"}]}"
        .formatted(effect, principal);
  }
}
