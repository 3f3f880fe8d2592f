package com.tidewell.tideq.cluster.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Message.State;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Reply;
import java.util.List;

/** Reads, deletes and redrives single messages by their IDs. */
record ByIdSteps(Trial trial, Part deleted) {
  void removeSome(ModelQueue queue) {
    var route = trial.route(queue.name);
    for (int left = trial.oneOf(1, 3, 8); left > 0 && !queue.jobs.isEmpty(); left--) {
      var job = trial.oneOf(queue.jobs);
      var found = read(route, job);
      assertThat(found).as("%s read by its ID in %s", job, queue).hasSize(1);
      var message = found.getFirst();
      assertThat(message.payload().asUtf8()).isEqualTo(job.body);
      assertThat(message.state()).as("the state of %s in %s", job, queue).isEqualTo(job.state);
      if (job.state == State.IN_FLIGHT) continue;
      remove(queue, route, job, message);
      new MoveTracker(trial).follow(queue);
      if (!queue.jobs.contains(job))
        assertThat(read(route, job)).as("%s once removed", job).isEmpty();
    }
  }

  private List<Message> read(Queue route, Job job) {
    Call.Fetch call =
        job.origin == null
            ? new Call.Get(job.place.serial())
            : new Call.FindDeadLetter(job.origin.idSubject(), job.origin.idSequence());
    return trial.call(route, job.place.part(), call).messages();
  }

  private void remove(ModelQueue queue, Queue route, Job job, Message read) {
    Call.Remove call;
    if (trial.oneIn(3)) {
      // It comes back as it was, but for its receipt.
      call = Call.Remove.redriving(read, deleted);
      job.receipt = null;
    } else {
      call = trial.oneIn(3) ? Call.Remove.deleting(read) : redrive(queue, job, read);
      queue.jobs.remove(job);
    }
    for (int attempts = trial.oneOf(1, 2); attempts > 0; attempts--)
      assertThat(trial.call(route, job.place.part(), call).outcome())
          .as("%s for %s", call, job)
          .isEqualTo(Reply.Removal.Outcome.DONE);
  }

  private Call.Remove redrive(ModelQueue queue, Job job, Message read) {
    boolean goesBack = job.source != null && trial.oneIn(2);
    var target = goesBack ? job.source : trial.oneOf(trial.peersOf(queue));
    target.add(job.asRedriven());
    return Call.Remove.redriving(
        read, goesBack ? null : trial.route(target.name).parts().getFirst());
  }
}
