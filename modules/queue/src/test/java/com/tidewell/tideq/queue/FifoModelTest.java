package com.tidewell.tideq.queue;

import static com.tidewell.tideq.queue.SimulatedShards.FIFO;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.queue.TestQueue.Tally;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A FIFO queue takes random steps beside a plain model, which says what must be delivered. */
class FifoModelTest {
  /** Delays end only while the test waits for a whole era. */
  private static final int ERA_SECONDS = 300;

  private static final class Job {
    long group;
    int dueEra;
    Message lease;
  }

  private final TreeMap<Long, Job> jobs = new TreeMap<>();
  private SimulatedShards shards;
  private TestQueue queue;
  private TestQueue gone;
  private RandomGenerator random;
  private long sent;
  private int era;
  private long eraBeganMillis;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyVisibleMessageWhoseGroupIsFreeIsDeliveredInOrder(long seed) {
    shards = new SimulatedShards(seed);
    random = shards.simulation.random();
    queue = shards.queue(FIFO);
    gone = shards.queueOn(1, FIFO);
    gone.call(new Call.Drop());

    for (int step = 1; step <= 120; step++) {
      switch (random.nextInt(12)) {
        case 0, 1, 2 -> send();
        case 3, 4 -> receive(random.nextInt(1, 4));
        case 5 -> receive(Integer.MAX_VALUE);
        case 6, 7 -> finishLeases();
        case 8 -> removeOne();
        case 9 -> failARedrive();
        case 10 -> shards.failOver(0);
        default -> shards.restartAll();
      }
      if (step % 20 == 0) awaitNextEra();
      long held = jobs.values().stream().filter(job -> job.lease != null).count();
      long delayed = jobs.values().stream().filter(job -> job.dueEra > era).count();
      assertThat(queue.tally()).isEqualTo(new Tally(jobs.size() - held - delayed, held, delayed));
    }
  }

  private void send() {
    int eras = random.nextBoolean() ? 0 : random.nextInt(1, 4);
    int groups = List.of(1, 3, 300).get(random.nextInt(3));
    var messages = new ArrayList<Call.Outgoing>();
    for (int left = random.nextInt(1, 200); left > 0; left--) {
      var job = new Job();
      job.group = 1L + random.nextInt(groups);
      job.dueEra = era + eras;
      jobs.put(++sent, job);
      messages.add(
          queue.outgoing("m", Math.max(0, eras * ERA_SECONDS - ERA_SECONDS / 2), job.group));
    }
    queue.sendAll(messages);
  }

  private void receive(int times) {
    for (int i = 0; i < times; i++) {
      var messages = queue.receive(random.nextInt(1, 11), 40_000);
      if (messages.isEmpty()) {
        assertThat(jobs.values().stream().collect(groupingBy(job -> job.group)).values())
            .noneMatch(group -> isVisible(group.getFirst()));
        return;
      }
      var inReply = new HashSet<Job>();
      for (var message : messages) {
        var job = jobs.get(message.sequence());
        assertThat(isVisible(job)).isTrue();
        assertThat(jobs.headMap(message.sequence()).values())
            .noneMatch(earlier -> earlier.group == job.group && !inReply.contains(earlier));
        job.lease = message;
        inReply.add(job);
      }
    }
  }

  private void finishLeases() {
    var deleted = new ArrayList<Message>();
    for (var job : jobs.values()) {
      if (job.lease == null || random.nextInt(8) == 0) continue;
      if (random.nextInt(8) == 0) queue.changeVisibility(job.lease, 0);
      else deleted.add(job.lease);
      job.lease = null;
    }
    queue.deleteAll(deleted);
    deleted.forEach(message -> jobs.remove(message.sequence()));
  }

  private void removeOne() {
    var chosen = jobs.ceilingEntry(random.nextLong(sent + 1));
    if (chosen == null || chosen.getValue().lease != null) return;
    var stream = shards.local(shards.leader(0), 0).stream();
    long serial = stream.serial(queue.part.subject(), chosen.getKey());
    queue.call(Call.Remove.deleting(queue.call(new Call.Get(serial)).messages().getFirst()));
    jobs.remove(chosen.getKey());
  }

  private void failARedrive() {
    long id = shards.freshNumber();
    queue.call(new Call.StartTask(id, gone.part, 0));
    shards.simulation.runFor(1_000);
    queue.call(new Call.CancelRedrive(id, false));
    shards.simulation.runFor(1_000);
  }

  private void awaitNextEra() {
    era++;
    eraBeganMillis += ERA_SECONDS * 1000L;
    shards.simulation.runFor(eraBeganMillis - shards.simulation.nowMillis());
  }

  private boolean isVisible(Job job) {
    return job.lease == null && job.dueEra <= era;
  }
}
