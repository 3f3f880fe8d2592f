package com.tidewell.tideq.cluster.directory;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.CallStamp;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.cluster.directory.RecentCalls.Note;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FullNoteRowTest {
  private final List<Note> row = new ArrayList<>();
  private long calls;

  @Test
  void aFloodOfChangesPushesOutNoDeletedNameWhileAPurgeMayBeRetried() {
    add(0, true);
    var deletion = row.getFirst();

    for (int i = 0; i < 1_000; i++) add(300, false);
    assertThat(row).contains(deletion);

    add(400, false);
    assertThat(row).doesNotContain(deletion);
  }

  @Test
  void aFloodOfDeletionsLeavesHalfOfTheRowToTheirCalls() {
    for (int i = 0; i < 1_000; i++) add(0, i % 2 == 0);

    assertThat(row).filteredOn(note -> note.deleted() == null).hasSizeBetween(30, 34);
  }

  @Test
  @KnownBug("A late purge can empty a queue that was deleted and created again")
  void aFloodOfDeletionsPushesOutNoDeletedNameWhileAPurgeMayBeRetried() {
    add(0, true);
    var deletion = row.getFirst();

    for (int i = 0; i < 100; i++) add(300, i % 2 == 0);

    assertThat(row).contains(deletion);
  }

  private void add(long seconds, boolean isOfAName) {
    var former = isOfAName ? new FormerQueue(new Part(0, 1), List.of(1)) : null;
    row.add(new Note(1, new CallStamp(++calls, AttemptTag.ANY, seconds), true, seconds, former));
    if (row.size() > 64) RecentCalls.dropOne(row);
  }
}
