package com.tidewell.tideq.queue.view;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.queue.SimulatedShards;
import com.tidewell.tideq.queue.TestQueue;
import com.tidewell.tideq.queue.support.ViewCaps;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Delays end and messages go in any order, amid passes that take many turns. */
class DelaySieveTest {
  private final List<Message> held = new ArrayList<>();

  /** By sequence number, from 1. */
  private final List<Integer> groups = new ArrayList<>();

  private RandomGenerator random;
  private TestQueue queue;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("tideq.seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void receivesKeepEachGroupsOrderAndAreEmptyOnlyIfNoGroupIsFree(long seed) {
    int n = (int) seed;
    var caps = new ViewCaps(8, 2, 1 + n % 5, 2, 1 + n % 7, n % 4 == 0 ? 8192 : 2, 2, 2);
    var shards =
        new SimulatedShards(seed, new SimulatedShards.Sizes(1_000, 8192, _ -> 1 << 30, caps));
    random = shards.simulation.random();
    queue = shards.queue(SimulatedShards.FIFO);

    for (int step = 0; step < 1_000; step++) {
      int choice = random.nextInt(200);
      if (choice < 30) send(3 + 15 * (n % 3));
      else if (choice < 100) receive();
      else if (choice < 150) useReceipts();
      else if (choice < 165) removeById();
      else if (choice < 198) shards.simulation.runFor(random.nextInt(300));
      else if (choice < 199) shards.failOver(0);
      else if (random.nextInt(3) == 0) queue.purge();
    }

    while (!held.isEmpty()) useReceipts();
    shards.simulation.runFor(30_000);
    assertThat(queue.list()).hasSameSizeAs(queue.drain());
  }

  private void send(int groupCount) {
    var batch = new ArrayList<Call.Outgoing>();
    for (int left = random.nextInt(1, 8); left > 0; left--) {
      groups.add(1 + random.nextInt(groupCount));
      int seconds = random.nextInt(40) == 0 ? 20 : Math.max(0, random.nextInt(-3, 3));
      batch.add(queue.outgoing("m", seconds, groups.getLast()));
    }
    queue.sendAll(batch);
  }

  private void receive() {
    var before = queue.list();
    var got = queue.receive(random.nextInt(1, 11), 43_200);

    var sequences = got.stream().map(Message::sequence).toList();
    var closedGroups = new HashSet<Integer>();
    for (var message : before) {
      int group = groups.get((int) message.sequence() - 1);
      if (sequences.contains(message.sequence())) assertThat(closedGroups).doesNotContain(group);
      else if (closedGroups.add(group) && got.isEmpty())
        assertThat(message.state()).as("%s", message).isNotEqualTo(Message.State.VISIBLE);
    }
    held.addAll(got);
  }

  private void useReceipts() {
    for (int left = random.nextInt(1, 10); left > 0 && !held.isEmpty(); left--) {
      var message = held.remove(random.nextInt(held.size()));
      if (random.nextInt(5) == 0) queue.changeVisibility(message, 0);
      else queue.delete(message);
    }
  }

  private void removeById() {
    var listed =
        queue.list().stream().filter(each -> each.state() != Message.State.IN_FLIGHT).toList();
    if (listed.isEmpty()) return;
    var read = queue.call(new Call.Get(listed.get(random.nextInt(listed.size())).serial()));
    queue.call(Call.Remove.deleting(read.messages().getFirst()));
  }
}
