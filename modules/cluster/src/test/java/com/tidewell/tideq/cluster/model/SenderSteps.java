package com.tidewell.tideq.cluster.model;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Message.State;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Places;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.SentTag;
import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.api.topic.Addressee;
import com.tidewell.tideq.api.topic.Publication;
import com.tidewell.tideq.api.topic.QueueLink;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.SleepTag;
import com.tidewell.tideq.wide.WideCalls;
import java.util.ArrayList;

/** Sends to a queue, and publishes to the topic that it subscribes to. */
record SenderSteps(Trial trial) {
  void send(ModelQueue queue) {
    var route = trial.route(queue.name);
    var part = trial.oneOf(route.parts());
    int groups = trial.oneOf(1, 3, 300);
    int usualEras = trial.oneOf(0, 0, 0, 1, 2);
    var jobs = new ArrayList<Job>();
    var messages = new ArrayList<Call.Outgoing>();
    for (int left = trial.batchSize(); left > 0; left--) {
      var job = newJob(queue, groups);
      int eras = !queue.isFifo() && trial.oneIn(8) ? trial.oneOf(0, 1, 3, 6) : usualEras;
      trial.eras.hide(job, State.DELAYED, eras, trial.nowMillis());
      jobs.add(job);
      messages.add(
          new Call.Outgoing(keyFor(route, part), tag(queue, job, eras), Bytes.utf8(job.body)));
    }
    Places places =
        trial.ask(
            node -> WideCalls.send(node.queues(), route, part, messages).thenApply(sent -> sent));
    for (int i = 0; i < jobs.size(); i++) {
      var job = jobs.get(i);

      job.place = new Job.Place(part, places.sequence(i));
      queue.add(job);
    }
  }

  /** Each message passes the filter of that queue, and those of some others. */
  void publish(ModelQueue queue) {
    var topic = trial.route(OwnerSteps.topicOf(queue));
    var messages = new ArrayList<Call.Outgoing>();
    for (int left = Math.ceilDiv(trial.batchSize(), 2); left > 0; left--) {
      var job = newJob(queue, 3);
      var addressees = new ArrayList<Addressee>();
      for (var subscriber : trial.queues) {
        var link = QueueLink.find(topic.settings(), ACCOUNT, subscriber.name);
        if (link == null || !(subscriber.equals(queue) || trial.oneIn(4))) continue;
        addressees.add(Addressee.of(link, /* raw= */ true));
        subscriber.add(new Job(job.body, job.group));
      }
      addressees.sort(Addressee.ORDER);
      var body = new Encoder(64);
      Publication.begin(body, job.group, addressees);
      messages.add(
          new Call.Outgoing(
              trial.freshKey(),
              Publication.tagFor(addressees),
              body.raw(Bytes.utf8(job.body)).toBytes()));
    }
    var part = topic.parts().getFirst();
    trial.call(topic, part, new Call.Send(messages));
    if (trial.oneIn(4)) new FaultSteps(trial).strike();
    trial.cluster.eventually(
        20_000, () -> trial.call(topic, part, new Call.ListBacklogs()).backlogs().isEmpty());
  }

  private Job newJob(ModelQueue queue, int groups) {
    long group = queue.kind == ModelQueue.Kind.STANDARD ? 0 : 1L + trial.random.nextInt(groups);
    return new Job("m" + trial.freshNumber(), group);
  }

  /** Half of the short delays take the form of long ones, so that more of those end in a run. */
  private long tag(ModelQueue queue, Job job, int eras) {
    return eras > 0 && !queue.isFifo() && trial.oneIn(2)
        ? SentTag.of(job.group, 0) | SleepTag.asleepFor(Eras.seconds(eras))
        : SentTag.of(job.group, Eras.seconds(eras));
  }

  private DedupKey keyFor(Queue route, Part part) {
    var key = trial.freshKey();
    return route.partFor(key).equals(part) ? key : keyFor(route, part);
  }
}
