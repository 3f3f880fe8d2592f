package com.tidewell.tideq.simulator.clients;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Recipient;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.retry.AttemptStamp;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.simulator.world.Dice;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Receives messages, and is by turns prompt, slow, forgetful and muddled about its receipts. */
final class Workers {
  private static final int MOST_VISIBILITY_SECONDS = 4;
  private static final Recipient WITHOUT_KEYS = new Recipient(0, Bytes.EMPTY, false);

  private final Client client;
  private final Dice dice;
  private final List<Job> past = new ArrayList<>();

  Workers(Client client) {
    this.client = client;
    dice = client.dice();
  }

  void work(TestQueue queue) {
    int waitMillis = dice.oneIn(4) ? dice.anyScale(3_000) : 0;
    receive(
        queue,
        dice.anyScale(11),
        dice.between(0, MOST_VISIBILITY_SECONDS),
        waitMillis,
        this::handle);
  }

  /** Receives what there is and deletes it at once. */
  void clear(TestQueue queue) {
    receive(
        queue,
        10,
        MOST_VISIBILITY_SECONDS,
        0,
        jobs -> {
          delete(jobs);
          clear(queue);
        });
  }

  /** Presents a receipt that has most likely been used or voided. */
  void useOldReceipt() {
    if (past.isEmpty()) return;
    var job = client.anyRecent(past);
    if (dice.oneIn(2)) delete(List.of(job));
    else change(job);
  }

  private void receive(
      TestQueue queue,
      int most,
      int visibilitySeconds,
      int waitMillis,
      Consumer<List<Job>> handler) {
    long attempt = dice.random().nextLong() | 1;
    Consumer<Answer<Reply.Messages>> take =
        answer -> {
          client.history().received(queue, visibilitySeconds, answer);
          var jobs =
              History.messages(answer).stream().map(message -> new Job(queue, message)).toList();
          past.addAll(jobs);
          if (!jobs.isEmpty()) handler.accept(jobs);
        };
    boolean lacksKeys = client.wire().flaky && (attempt >>> 1) % 16 == 1;
    client
        .wire()
        .call(
            queue,
            new Call.Receive(most, visibilitySeconds, waitMillis, attempt, false)
                .to(lacksKeys ? WITHOUT_KEYS : null),
            first -> {
              if (client.wire().flaky && (attempt >>> 1) % 16 == 0 && first.ok()) {
                handBack(queue, visibilitySeconds, first);
                return;
              }
              take.accept(first);
              if (first.ok() || dice.oneIn(3)) return;
              var again = new Call.Receive(most, visibilitySeconds, waitMillis, attempt, true);
              client
                  .wire()
                  .call(queue, again, second -> take.accept(second.since(first.startNanos())));
            });
  }

  /** As a gateway does that cannot decrypt. To the client, the receive has failed. */
  private void handBack(TestQueue queue, int visibilitySeconds, Answer<Reply.Messages> answer) {
    client.history().received(queue, visibilitySeconds, answer.unseen());
    client.history().handsBack(queue, answer);
    var changes = new ArrayList<Call.Change>();
    for (var message : answer.get().messages()) {
      if (message.receiveCount() > 1) client.world().trace.count("redeliveries handed back", 1);
      int way = changes.isEmpty() ? Call.Change.UNREADABLE : Call.Change.UNSEEN;
      changes.add(new Call.Change(new Job(queue, message).receipt(), way));
    }
    if (!changes.isEmpty()) client.wire().call(queue, new Call.ChangeVisibility(changes), _ -> {});
  }

  private void handle(List<Job> jobs) {
    if (dice.oneIn(3)) {
      delete(jobs);
      return;
    }
    for (var job : jobs) {
      if (dice.oneIn(4)) client.within(2_000, () -> change(job));
      if (!dice.oneIn(4))
        client.within(1_500 * MOST_VISIBILITY_SECONDS, () -> delete(List.of(job)));
    }
  }

  private void delete(List<Job> jobs) {
    var call = new Call.Delete(jobs.stream().map(Job::receipt).toList());
    client
        .wire()
        .call(
            jobs.getFirst().queue(),
            call,
            answer -> {
              client.history().deleted(jobs, answer);
              // Until a delete is answered, the checker must excuse the loss of its message.
              if (!answer.ok()) client.within(1_000, () -> delete(jobs));
            });
  }

  private void change(Job job) {
    int seconds = dice.between(0, MOST_VISIBILITY_SECONDS);
    int hash = client.history().newChange();
    if (dice.oneIn(4)) {
      change(job, seconds, AttemptStamp.anonymous(hash));
    } else if (dice.oneIn(4)) {
      // The network holds the first attempt while a retry or a proxy's repeat gets through.
      change(job, seconds, AttemptStamp.of(hash, dice.oneIn(2) ? 1 : 2));
      client.within(500, () -> change(job));
      client.within(2_000, () -> change(job, seconds, AttemptStamp.of(hash, 1)));
    } else {
      change(job, seconds, AttemptStamp.of(hash, 1));
    }
  }

  private void change(Job job, int seconds, long stamp) {
    var call = new Call.ChangeVisibility(List.of(new Call.Change(job.receipt(), seconds)), stamp);
    client.wire().call(job.queue(), call, client.history().changing(job, seconds, stamp));
  }
}
