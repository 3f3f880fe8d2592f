package com.tidewell.tideq.cluster.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Message.State;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Reply.Verdict;
import java.util.ArrayList;
import java.util.List;

/** Receives messages, and uses their receipts. */
record WorkerSteps(Trial trial) {
  void receiveSome(ModelQueue queue) {
    receive(queue, trial.batchSize(), trial.oneOf(0, 1, 2));
  }

  /** Receives with a timeout of 0. */
  void peek(ModelQueue queue) {
    receive(queue, trial.batchSize(), 0);
  }

  void receiveAll(ModelQueue queue) {
    receive(queue, Integer.MAX_VALUE, trial.oneOf(1, 2));
  }

  /** Workers fail until there are dead letters. */
  void exhaust(ModelQueue queue) {
    int count = trial.batchSize();
    for (int round = 0; round <= ModelQueue.MAX_RECEIVES; round++) {
      receive(queue, count, 1);
      releaseAll(queue);
    }
  }

  void useReceipts(ModelQueue queue) {
    var route = trial.route(queue.name);
    for (var job : queue.where(each -> each.receipt != null)) {
      if (trial.oneIn(4)) change(queue, route, job, trial.oneOf(0, 0, 1, 2));
      else if (!trial.oneIn(6)) delete(queue, route, job);
    }
  }

  void releaseAll(ModelQueue queue) {
    var route = trial.route(queue.name);
    for (var job : queue.where(each -> each.state == State.IN_FLIGHT)) change(queue, route, job, 0);
  }

  /** Leaves only what is delayed, or stands behind that in its group. */
  void drain(ModelQueue queue) {
    var route = trial.route(queue.name);
    do {
      receiveAll(queue);
      for (var job : queue.where(each -> each.state == State.IN_FLIGHT)) delete(queue, route, job);
    } while (!queue.free().isEmpty());
  }

  private void receive(ModelQueue queue, int count, int eras) {
    var route = trial.route(queue.name);
    var parts = new ArrayList<>(route.parts());
    for (int left = count; left > 0 && !parts.isEmpty(); ) {
      var part = trial.oneOf(parts);
      int max = Math.min(left, trial.random.nextInt(1, 11));
      long calledMillis = trial.nowMillis();
      var call = new Call.Receive(max, Eras.seconds(eras), 0, trial.freshNumber(), false);
      var messages = trial.call(route, part, call).messages();
      assertThat(messages).hasSizeLessThanOrEqualTo(max);
      var inReply = new ArrayList<Job>();
      for (var message : messages) inReply.add(delivered(queue, route, part, message, inReply));
      inReply.forEach(job -> trial.eras.hide(job, State.IN_FLIGHT, eras, calledMillis));
      left -= messages.size();
      if (messages.isEmpty()) {
        foundEmpty(queue, part);
        parts.remove(part);
        // A dead letter that is slow to move holds up its group until it has arrived.
        if (queue.deadLetters != null) new MoveTracker(trial).follow(queue);
      }
    }
  }

  private Job delivered(
      ModelQueue queue, Queue route, Part part, Message message, List<Job> inReply) {
    var place = new Job.Place(part, message.serial());
    var found = queue.where(job -> place.equals(job.place));
    assertThat(found)
        .as("what %s delivered at %s", queue, place)
        .singleElement()
        .matches(Job::isVisible, "visible")
        .isNotIn(inReply);
    var job = found.getFirst();
    for (var passed : queue.aheadOf(job)) {
      if (!inReply.contains(passed)) queue.noteMoved(passed);
    }
    assertThat(queue.isExhausted(job)).as("%s in %s is exhausted", job, queue).isFalse();
    job.receives++;
    assertThat(message.payload().asUtf8()).isEqualTo(job.body);
    assertThat(message.receiveCount()).as("the receives of %s", job).isEqualTo(job.allReceives());
    assertThat(message.origin()).isEqualTo(job.origin);
    if (job.receipt != null && trial.oneIn(8))
      assertThat(trial.call(route, part, new Call.Delete(List.of(job.receipt))).verdicts())
          .containsExactly(Verdict.STALE_RECEIPT);
    job.receipt = new Receipt(message.sequence(), message.claim());
    return job;
  }

  /** Whatever the part could have delivered must have moved. */
  private static void foundEmpty(ModelQueue queue, Part part) {
    for (var job : queue.free()) {
      if (job.place.part().equals(part)) queue.noteMoved(job);
    }
  }

  private void delete(ModelQueue queue, Queue route, Job job) {
    if (use(queue, route, job, new Call.Delete(List.of(job.receipt)))) queue.jobs.remove(job);
  }

  private void change(ModelQueue queue, Queue route, Job job, int eras) {
    long calledMillis = trial.nowMillis();
    var change = new Call.Change(job.receipt, Eras.seconds(eras));
    if (use(queue, route, job, new Call.ChangeVisibility(List.of(change))))
      trial.eras.hide(job, State.IN_FLIGHT, eras, calledMillis);
  }

  private boolean use(ModelQueue queue, Queue route, Job job, Call<Reply.Verdicts> call) {
    var expected = queue.isFifo() && job.isVisible() ? Verdict.LAPSED : Verdict.OK;
    assertThat(trial.call(route, job.place.part(), call).verdicts())
        .as("%s for %s in %s", call, job, queue)
        .containsExactly(expected);
    return expected == Verdict.OK;
  }
}
