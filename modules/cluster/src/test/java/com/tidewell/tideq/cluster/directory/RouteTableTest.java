package com.tidewell.tideq.cluster.directory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Rules;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RouteTableTest {
  private final RouteTable table = new RouteTable();

  @Test
  void findsEachQueueUntilItIsRemovedAndOnlyForItsAccount() {
    var queues = IntStream.range(0, 20_000).mapToObj(i -> queue(i % 7, "jobs-" + i / 7)).toList();
    queues.forEach(table::add);
    queues.stream().filter(queue -> queue.account() == 3).forEach(table::remove);

    for (var queue : queues)
      assertThat(find(queue.account(), queue.name())).isSameAs(queue.account() == 3 ? null : queue);
    assertThat(find(7, "jobs-0")).isNull();
    assertThat(find(0, "jobs-")).isNull();
  }

  private @Nullable Queue find(long account, String name) {
    byte[] url = ("/" + name + "/").getBytes(UTF_8);
    var route = table.find(account, url, 1, url.length - 1);
    return route == null ? null : route.queue();
  }

  private static Queue queue(long account, String name) {
    var settings = QueueSettings.plain(new Rules(false, 60, 10, null), 30, 1024);
    return new Queue(
        Queue.NO_ID, account, name, 1, List.of(new Part(0, 1)), List.of(), settings, 0, 0);
  }
}
