package com.tidewell.tideq.backup.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.api.Owner;
import com.tidewell.tideq.api.SavedQueue;
import com.tidewell.tideq.backup.archive.Archive;
import com.tidewell.tideq.backup.archive.Envelope;
import com.tidewell.tideq.backup.archive.Manifest;
import com.tidewell.tideq.backup.archive.Part;
import com.tidewell.tideq.backup.archive.Shelf;
import com.tidewell.tideq.backup.store.Place;
import com.tidewell.tideq.queue.cleanup.PurgeNote;
import com.tidewell.tideq.raft.log.Lineage;
import com.tidewell.tideq.raft.log.SnapshotPoint;
import com.tidewell.tideq.raft.membership.Membership;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QueueSearchTest {
  private static final Owner JOBS = new Owner(1, 7, "jobs");
  private static final Owner STRANGER = new Owner(2, 8, "other");

  private Archive archive;

  @BeforeEach
  void begin(@TempDir Path dir) throws IOException {
    var store = Place.directory(dir.toString()).open();
    archive = new Archive(store, new Envelope(new byte[32]), Archive.newChain(1, 7));
    archive.begin(List.of("here"));
  }

  @Test
  void aPurgeBeforeAnOverflowIsTakenOnlyByItsTime() throws IOException {
    cut(100_000, purge(0, 99_000));
    cut(300_000, overflow(0, 299_000));
    cut(310_000);

    assertThatThrownBy(() -> find(Long.MAX_VALUE)).hasMessageContaining("unnoted");
    assertThat(find(99_000).found().timeMillis()).isEqualTo(99_000);

    cut(320_000, purge(0, 319_000));
    assertThat(find(Long.MAX_VALUE).found().timeMillis()).isEqualTo(319_000);
  }

  @Test
  void onePartIsNotTakenForTheWholeBesideAnotherShardsOverflow() throws IOException {
    cut(100_000, overflow(1, 95_000), purge(0, 99_000));

    assertThatThrownBy(() -> find(99_000)).hasMessageContaining("gone before a cut");
  }

  /** Purges with no ID are a minute apart, but one part of the first may have been late. */
  @Test
  void aLatePartOfThePurgeBeforeIsNotTakenForTheLast() throws IOException {
    cut(100_000, purge(0, 95_000), purge(1, 97_000));
    cut(160_000, purge(1, 156_000), purge(0, 156_001));

    assertThat(find(Long.MAX_VALUE).sources())
        .extracting(source -> source.cut().timeMillis())
        .containsExactly(160_000L, 160_000L);
  }

  private QueueSearch.Plan find(long untilMillis) throws IOException {
    var wanted = new SavedQueue("acme", JOBS.account(), JOBS.name(), true, untilMillis);
    return new QueueSearch(new Shelf(List.of(archive)), wanted).find();
  }

  private void cut(long timeMillis, PurgeNote... notes) throws IOException {
    var point = new SnapshotPoint(1, 1, 0, Membership.ofVoters(List.of(1)));
    var catalog =
        new Part(0, point, 0, Lineage.from(point), List.of(), 0, List.of(), List.of(), null);
    archive.add(new Manifest(timeMillis, List.of(catalog)), List.of(notes));
  }

  private static PurgeNote purge(int shard, long millis) {
    return note(JOBS, shard, millis, /* isOverflow= */ false);
  }

  private static PurgeNote overflow(int shard, long millis) {
    return note(STRANGER, shard, millis, /* isOverflow= */ true);
  }

  private static PurgeNote note(Owner queue, int shard, long millis, boolean isOverflow) {
    var part = new com.tidewell.tideq.api.Part(shard, 10 * queue.id() + shard);
    return new PurgeNote(queue, part, 1, 0, millis, millis, millis, !isOverflow, isOverflow);
  }
}
