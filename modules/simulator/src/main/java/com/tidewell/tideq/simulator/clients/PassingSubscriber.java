package com.tidewell.tideq.simulator.clients;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.topic.Topics;
import java.util.List;

/**
 * Keeps making a subscribed queue anew, and publishes one message to each. That must reach the new
 * queue through any node, even if its topic is deleted right after the publish.
 */
final class PassingSubscriber {
  private static final String TOPIC = Topics.entryName("notices");
  private static final String QUEUE = "listener";

  private final Client client;
  private boolean busy;
  private long lastKey;

  PassingSubscriber(Client client) {
    this.client = client;
  }

  void act() {
    if (busy) return;
    busy = true;
    var plain = TestTopic.settings(false);
    create(TOPIC, TestTopic.subscribed(plain, QUEUE, 1), () -> create(QUEUE, plain, this::publish));
  }

  /** For a healthy cluster. */
  void finish() {
    client
        .world()
        .demand(
            "a queue that was made anew gets its topic's message",
            Workload.PATIENCE_MILLIS,
            () -> !busy);
  }

  private void publish() {
    publish(Letter.plain(++lastKey, client.dice()));
  }

  private void publish(Letter letter) {
    client
        .wire()
        .<Reply.Sent>sendOnRoute(
            TOPIC,
            (via, route) -> TestTopic.publish(via, route, List.of(letter)),
            answer -> {
              if (!answer.ok()) client.within(1_000, () -> publish(letter));
              else if (client.dice().oneIn(3)) delete(TOPIC, () -> await(letter));
              else await(letter);
            });
  }

  private void await(Letter letter) {
    var receive = new Call.Receive(10, 1, 500, client.dice().random().nextLong() | 1, false);
    client
        .wire()
        .call(
            QUEUE,
            receive,
            answer -> {
              if (History.messages(answer).stream()
                  .noneMatch(each -> Letter.keyIn(each.payload()) == letter.key())) {
                client.within(1_000, () -> await(letter));
                return;
              }
              client.world().trace.count("subscribers made anew", 1);
              delete(QUEUE, () -> busy = false);
            });
  }

  private void create(String name, QueueSettings settings, Runnable next) {
    client.<Queue>persist(
        (backend, stamp) ->
            backend.directory().create(Wire.ACCOUNT, name, settings, _ -> {}, stamp),
        answer -> {
          if (answer.ok()) next.run();
          else busy = false;
        });
  }

  private void delete(String name, Runnable next) {
    client.<Boolean>persist(
        (backend, stamp) -> backend.directory().delete(Wire.ACCOUNT, name, stamp), _ -> next.run());
  }
}
