package com.tidewell.tideq.cluster.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Message.State;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.metrics.Figures;
import com.tidewell.tideq.wide.Readings;
import com.tidewell.tideq.wide.WideCalls;
import java.util.List;
import java.util.Map;

/** Holds all that the cluster says of its queues against the model. It changes neither. */
record Comparison(Trial trial) {
  private record Tally(long visible, long inFlight, long delayed) {}

  private record Row(State state, int receives, Message.Origin origin) {}

  void checkAll() {
    var routes = trial.queues.stream().map(queue -> trial.route(queue.name)).toList();
    for (int i = 0; i < routes.size(); i++) checkListing(trial.queues.get(i), routes.get(i));
    // Metrics do not wait for a view to load, as the listings have.
    var bySubject =
        trial.ask(node -> new Readings(routes).take(node.loop(), node.queues(), 10_000));
    for (int i = 0; i < routes.size(); i++)
      checkNumbers(trial.queues.get(i), routes.get(i), bySubject);
  }

  private void checkListing(ModelQueue queue, Queue route) {
    var listing = trial.list(route);
    for (var job : queue.jobs) {
      var listed = listing.remove(job.place);
      var row =
          listed == null ? null : new Row(listed.state(), listed.receiveCount(), listed.origin());
      assertThat(row)
          .as("the listing of %s in %s", job, queue)
          .isEqualTo(new Row(job.state, job.allReceives(), job.origin));
      if (!job.isVisible())
        assertThat(trial.nowMillis() + listed.hiddenMillis())
            .as("when %s in %s is due", job, queue)
            .isGreaterThanOrEqualTo(job.dueMillis - 1000);
    }
    assertThat(listing).as("what else %s lists", queue).isEmpty();
  }

  private void checkNumbers(ModelQueue queue, Queue route, Map<Long, Figures> bySubject) {
    var expected =
        new Tally(
            queue.count(State.VISIBLE), queue.count(State.IN_FLIGHT), queue.count(State.DELAYED));
    var counts = trial.ask(node -> WideCalls.count(node.queues(), route));
    assertThat(new Tally(counts.visible(), counts.inFlight(), counts.delayed()))
        .as("the counts of %s", queue)
        .isEqualTo(expected);

    var parts = Lists.transform(route.parts(), part -> bySubject.get(part.subject()));
    assertThat(parts).as("the metrics of %s", queue).doesNotContainNull();
    var figures = parts.stream().reduce(Figures::plus).orElseThrow();
    assertThat(new Tally(figures.visible(), figures.inFlight(), figures.delayed()))
        .as("the metrics of %s", queue)
        .isEqualTo(expected);
    assertThat(figures.sent()).as("the arrivals in %s", queue).isEqualTo(queue.arrivals);
    if (queue.jobs.isEmpty())
      assertThat(List.of(counts.oldestAgeMillis(), figures.oldestAgeMillis()))
          .as("the ages of the empty %s", queue)
          .containsOnly(0L);
  }
}
