package com.tidewell.tideq.cluster.model;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.api.topic.QueueLink;
import com.tidewell.tideq.api.topic.Topics;
import com.tidewell.tideq.wide.WideCalls;
import java.util.ArrayList;
import java.util.List;

/** Creates, widens, purges and deletes queues. */
record OwnerSteps(Trial trial) {
  static String topicOf(ModelQueue queue) {
    return Topics.entryName(queue.isFifo() ? "events.fifo" : "events");
  }

  /** Makes the queues, and a topic that all of them subscribe to. */
  void createWithTopic(ModelQueue... queues) {
    trial.queues.addAll(List.of(queues));
    var links = new ArrayList<QueueLink>();
    for (var queue : queues) links.add(QueueLink.to(create(queue)));
    var settings = plain(queues[0]).with(draft -> links.forEach(link -> link.putInto(draft)));
    trial.ask(node -> node.directory().create(ACCOUNT, topicOf(queues[0]), settings));
  }

  /** The route to a queue that is no more. */
  Queue createAndDelete() {
    var route = trial.cluster.create(1, "deleted");
    trial.ask(node -> node.directory().delete(ACCOUNT, route.name()));
    return route;
  }

  void createAgain(ModelQueue queue) {
    trial.ask(node -> node.directory().delete(ACCOUNT, queue.name));
    queue.jobs.clear();
    queue.arrivals = 0;
    create(queue);
  }

  void widen(ModelQueue queue) {
    if (queue.isFifo()) return;
    trial.ask(node ->
        node.directory()
            .update(
                ACCOUNT,
                queue.name,
                settings -> settings.withWidth(Math.min(4, settings.width() + 1))));
  }

  void purge(ModelQueue queue) {
    var route = trial.route(queue.name);
    trial.ask(node -> WideCalls.purge(node.queues(), route, trial.freshKey()));
    queue.jobs.clear();
  }

  @CanIgnoreReturnValue
  private Queue create(ModelQueue queue) {
    var draft = new QueueSettings.Draft(plain(queue));
    draft.width = queue.isFifo() ? 1 : trial.oneOf(1, 1, 2);
    if (queue.deadLetters != null) {
      draft.deadLetterQueue = queue.deadLetters.name;
      draft.deadLetter =
          new Rules.DeadLetter(
              trial.route(draft.deadLetterQueue).parts().getFirst(), ModelQueue.MAX_RECEIVES);
    }
    return trial.ask(node -> node.directory().create(ACCOUNT, queue.name, draft.settings()));
  }

  private static QueueSettings plain(ModelQueue queue) {
    return QueueSettings.plain(new Rules(queue.isFifo(), 345_600, 120_000, null), 30, 1 << 20);
  }
}
