package com.tidewell.tideq.server.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.metrics.Figures;
import com.tidewell.tideq.queue.metrics.Census;
import com.tidewell.tideq.queue.topic.CopyCounts;
import com.tidewell.tideq.raft.ReplicaStatus;
import com.tidewell.tideq.stream.BodyHealth;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A figure that took too long to work out has no sample, and the rest of its page is whole. */
class UnknownAgeTest {
  private static final Figures KNOWN = figures(7_000, 2);
  private static final Figures UNKNOWN = figures(Figures.UNKNOWN, Figures.UNKNOWN);

  private final Families page = new Families();

  @Test
  void aQueueLacksOnlyWhatIsUnknown() {
    QueueMetrics.describe(
        page,
        Map.of(
            QueueMetrics.labelsOf("t", "known", 0), KNOWN,
            QueueMetrics.labelsOf("t", "uncounted", 0), figures(9_000, Figures.UNKNOWN),
            QueueMetrics.labelsOf("t", "wide", 0), KNOWN.plus(UNKNOWN)),
        Map.of());

    assertThat(samples("tideq_queue_visible_messages")).hasSize(3);
    assertThat(samples("tideq_queue_oldest_message_age_seconds"))
        .containsExactly(
            "{queue=\"known\",shard=\"0\",tenant=\"t\"} 7.0",
            "{queue=\"uncounted\",shard=\"0\",tenant=\"t\"} 9.0");
    assertThat(samples("tideq_queue_nearing_retention_messages"))
        .containsExactly("{queue=\"known\",shard=\"0\",tenant=\"t\"} 2.0");
  }

  @Test
  void aShardLacksThemIfAnyOfItsQueuesDoes() {
    NodeMetrics.queues(page, List.of(shard(0, KNOWN), shard(1, KNOWN, UNKNOWN)));

    assertThat(samples("tideq_visible_messages"))
        .containsExactly("{shard=\"0\"} 5.0", "{shard=\"1\"} 10.0");
    assertThat(samples("tideq_oldest_message_age_seconds")).containsExactly("{shard=\"0\"} 7.0");
    assertThat(samples("tideq_nearing_retention_messages")).containsExactly("{shard=\"0\"} 2.0");
  }

  private static Figures figures(long ageMillis, long nearingRetention) {
    return new Figures(1, 5, 5, 0, 0, ageMillis, nearingRetention, 0, 0, 0, 0, 0, 0);
  }

  private static ShardReading shard(int shard, Figures... queues) {
    var status = new ReplicaStatus(3, 1, 1, 1, 1, 1, false, List.of(), List.of());
    var census = new Census(List.of(queues), 0, 0, 0, new CopyCounts().totals());
    return new ShardReading(shard, status, status, BodyHealth.WHOLE, census);
  }

  private List<String> samples(String family) {
    return new String(page.toText(), UTF_8)
        .lines()
        .filter(line -> line.startsWith(family + "{"))
        .map(line -> line.substring(family.length()))
        .toList();
  }
}
