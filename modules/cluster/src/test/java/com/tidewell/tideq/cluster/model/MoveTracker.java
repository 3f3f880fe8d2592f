package com.tidewell.tideq.cluster.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Message.State;
import com.tidewell.tideq.api.Reply;
import java.util.ArrayList;
import java.util.Objects;

/** Learns which of the moves that the model allows were made, and where their messages lie now. */
record MoveTracker(Trial trial) {
  /** Only that queue can have lost messages by itself. */
  void follow(ModelQueue queue) {
    var route = trial.route(queue.name);
    trial.cluster.eventually(
        20_000, () -> trial.list(route).values().stream().noneMatch(MoveTracker::isMoving));
    var listed = trial.list(route);
    queue
        .where(job -> job.place != null && !listed.containsKey(job.place))
        .forEach(queue::noteMoved);
    trial.queues.forEach(this::findArrivals);
  }

  private static boolean isMoving(Reply.Listed listed) {
    return listed.state() == State.IN_FLIGHT && listed.hiddenMillis() == 0;
  }

  private void findArrivals(ModelQueue queue) {
    var awaited = new ArrayList<>(queue.where(job -> job.place == null));
    if (awaited.isEmpty()) return;
    var route = trial.route(queue.name);
    var unknown = trial.list(route);
    queue.jobs.forEach(job -> unknown.remove(job.place));
    unknown.forEach((place, listed) -> {
      var message =
          trial.call(route, place.part(), new Call.Get(listed.serial())).messages().getFirst();
      String body = message.payload().asUtf8();
      var job =
          awaited.stream()
              .filter(
                  each -> each.body.equals(body) && Objects.equals(each.origin, message.origin()))
              .findFirst()
              .orElseThrow(() ->
                  new AssertionError(queue + " should not have got " + body + ": " + message));
      job.place = place;

      awaited.remove(job);
    });
    assertThat(awaited).as("what has not arrived in %s", queue).isEmpty();
  }
}
