package com.tidewell.tideq.harness.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryFileTest {
  private static final Call CALL = new Call(3, 2, 1_000, 5_000_000_000L, Outcome.REFUSED);
  private static final List<Event> EVERY_KIND =
      List.of(
          new Event.Queue(3, "jobs.fifo", true, 4, 5),
          Event.Queue.standard(4, "dead"),
          new Event.Send(CALL, -1, Long.MAX_VALUE, 2, 3, 4),
          new Event.Receive(CALL, 1, List.of(new Event.Delivery(2, 3, 4, 5, 6))),
          new Event.Delete(CALL, 1, 2),
          new Event.ChangeVisibility(CALL, 1, 2, 3),
          new Event.Purge(CALL),
          new Event.Removal(CALL, 1, true),
          new Event.Recreation(CALL, CALL.with(Outcome.ABSENT)),
          new Event.Change(CALL, "jobs exists", true),
          new Event.Look(CALL, "jobs exists", false),
          new Event.Count(CALL, 1, 2, 3),
          new Event.Read(CALL, 1, 2),
          new Event.Listing(3, List.of(new Event.Page(CALL, LongList.of(1, 2))), true),
          new Event.NoMajority(3, 1, 2, 4),
          new Event.Healthy(3, 1, 2, 4),
          new Event.Drained(4));

  @TempDir Path dir;

  @Test
  void queueAndItsDeadLetterQueueComeBackInOnePartAcrossManyBlocks() throws IOException {
    List<Event> events =
        Collections.nCopies(2_000, EVERY_KIND).stream().flatMap(List::stream).toList();

    try (var reader = new HistoryReader(write(events))) {
      assertThat(reader.parts()).hasSize(1);
      assertThat(reader.events(reader.parts().getFirst())).isEqualTo(events);
    }
  }

  @Test
  void recordingThatWasCutShortIsRefused() throws IOException {
    Path file = write(EVERY_KIND);
    byte[] bytes = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(bytes, bytes.length - Long.BYTES));

    assertThatThrownBy(() -> new HistoryReader(file).close()).hasMessageContaining("cut short");
  }

  private Path write(List<Event> events) throws IOException {
    Path file = dir.resolve("history");
    try (var writer = new HistoryWriter(file)) {
      events.forEach(writer::add);
    }
    return file;
  }
}
