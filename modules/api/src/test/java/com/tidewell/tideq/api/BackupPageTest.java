package com.tidewell.tideq.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.topic.Topics;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BackupPageTest {
  @Test
  void whatIsLinkedToComesBackFirst() {
    var plain = QueueSettings.plain(new Rules(false, 60, 1, null), 30, 1024);
    var topic = saved(Topics.entryName("invoices"), plain);
    var source =
        saved("jobs", plain.withDeadLetter("spoilt", new Rules.DeadLetter(Part.NOWHERE, 1)));
    var target = saved("spoilt", plain);
    var page = new BackupPage(1, List.of(), List.of(topic, source, target));

    assertThat(
            IntStream.rangeClosed(0, BackupPage.LAST_STAGE)
                .mapToObj(stage -> page.inStage(stage).queues()))
        .containsExactly(List.of(target), List.of(source), List.of(topic));
  }

  private static BackupPage.SavedQueue saved(String name, QueueSettings settings) {
    return new BackupPage.SavedQueue(
        "acme", new Queue(1, 1, name, 1, List.of(), List.of(), settings, 0, 0));
  }
}
