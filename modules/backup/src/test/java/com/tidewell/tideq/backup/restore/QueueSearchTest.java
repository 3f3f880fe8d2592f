package com.tidewell.tideq.backup.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.tidewell.tideq.api.Owner;
import com.tidewell.tideq.api.SavedQueue;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.backup.archive.Archive;
import com.tidewell.tideq.backup.archive.Envelope;
import com.tidewell.tideq.backup.archive.Manifest;
import com.tidewell.tideq.backup.archive.Part;
import com.tidewell.tideq.backup.archive.PurgeLists;
import com.tidewell.tideq.backup.archive.Records;
import com.tidewell.tideq.backup.archive.Run;
import com.tidewell.tideq.backup.archive.Shelf;
import com.tidewell.tideq.backup.store.Place;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.cluster.catalog.CatalogImage;
import com.tidewell.tideq.queue.cleanup.PurgeNote;
import com.tidewell.tideq.raft.log.Lineage;
import com.tidewell.tideq.raft.log.SnapshotPoint;
import com.tidewell.tideq.raft.membership.Membership;
import com.tidewell.tideq.simkit.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QueueSearchTest {
  private static final Owner JOBS = new Owner(1, 7, "jobs");
  private static final Owner STRANGER = new Owner(2, 8, "other");

  private static final long LAST = Long.MAX_VALUE;
  private static final long CREATION = 5;

  @TempDir private Path dir;
  private final List<Archive> chains = new ArrayList<>();
  private Archive archive;
  private long listedMillis = -1;

  /** What the catalog of the next cut says of the tenant. */
  private long creation = CREATION;

  private String key = "own";

  @BeforeEach
  void begin() throws IOException {
    var store = Place.directory(dir.toString()).open();
    archive = new Archive(store, new Envelope(new byte[32]), Archive.newChain(chains.size(), 7));
    archive.begin(List.of("here"));
    chains.add(archive);
    listedMillis = -1;
  }

  @Test
  void aPurgeBeforeAnOverflowIsTakenOnlyByItsTime() throws IOException {
    cut(100_000, purge(0, 99_000));
    cut(300_000, overflow(0, 299_000));
    cut(310_000);

    assertThatThrownBy(() -> find(LAST)).hasMessageContaining("unnoted");
    assertThat(find(99_000).found().timeMillis()).isEqualTo(99_000);

    cut(320_000, purge(0, 319_000));
    assertThat(find(LAST).found().timeMillis()).isEqualTo(319_000);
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

    assertThat(find(LAST).sources())
        .extracting(source -> source.cut().timeMillis())
        .containsExactly(160_000L, 160_000L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"purges", "cuts", "purges cuts"})
  void aMissingListOrItsCutIsNotTakenForNoPurge(String folders) throws IOException {
    cut(100_000, purge(0, 99_000));
    cut(200_000, purge(0, 199_000));
    cut(210_000);
    for (var folder : Splitter.on(' ').split(folders))
      Files.delete(dir.resolve(archive.chain() + "/" + folder + "/000000000200000"));

    assertThatThrownBy(() -> find(LAST)).hasMessageContaining("verify");
    assertThat(PurgeLists.faultsIn(archive)).singleElement().asString().contains("200000");

    for (int i = 0; i < 100; i++) cut(8_000_000 + i);
    cut(9_000_000, purge(0, 8_999_000));
    assertThat(find(LAST).found().timeMillis()).isEqualTo(8_999_000);
    assertThatThrownBy(() -> find(300_000)).hasMessageContaining("verify");
  }

  @Test
  void anEarlierChainIsReadOnlyByItsTimes() throws IOException {
    cut(100_000, purge(0, 99_000));
    cut(110_000);
    begin();
    cut(900_000);

    assertThatThrownBy(() -> find(LAST)).hasMessageContaining("expired");
    assertThat(find(105_000).found().timeMillis()).isEqualTo(99_000);
    assertThatThrownBy(() -> find(false, 800_000)).hasMessageContaining("expired");
  }

  @Test
  void thePartsOfANumberedPurgeGoTogetherWhateverTheirClocksSay() throws IOException {
    cut(100_000, numbered(1, 0, 10, 95_000));
    cut(300_000, numbered(1, 1, 10, 299_000));

    assertThat(find(LAST).sources()).extracting(QueueSearch.Source::shard).containsExactly(0, 1);
  }

  @Test
  void partsWithNoNumberThatLieFarApartAreRefused() throws IOException {
    cut(100_000, purge(0, 95_000));
    cut(300_000, purge(1, 299_000));

    assertThatThrownBy(() -> find(LAST)).hasMessageContaining("cannot be told");
  }

  @Test
  void aPartThatWasEmptyInTheLastPurgeGivesNothingOfTheOneBefore() throws IOException {
    cut(100_000, numbered(1, 0, 10, 95_000), numbered(1, 1, 10, 97_000));
    cut(160_000, numbered(2, 0, 20, 156_000));
    assertThat(find(LAST).sources()).extracting(QueueSearch.Source::shard).containsExactly(0);

    begin();
    cut(500_000, purge(0, 495_000), purge(1, 497_000));
    cut(560_000, purge(0, 556_000));
    assertThatThrownBy(() -> find(LAST)).hasMessageContaining("cannot be told");
  }

  @Test
  void theLastPurgeIsFoundThoughItsLeadersClockWasBehind() throws IOException {
    cut(100_000, numbered(1, 0, 10, 99_000));
    cut(110_000, numbered(1, 0, 10, 99_000), numbered(2, 0, 20, 50_000), numbered(3, 0, 30, 9_000));

    assertThat(find(LAST).found().timeMillis()).isEqualTo(9_000);
  }

  @Test
  void twoPurgesThatOnlyClocksCouldOrderAreTakenByTheirTimes() throws IOException {
    cut(100_000, numbered(1, 0, 10, 95_000), numbered(2, 1, 10, 96_000));

    assertThatThrownBy(() -> find(LAST)).hasMessageContaining("which purge");
    assertThat(find(96_000).sources()).extracting(QueueSearch.Source::shard).containsExactly(1);
  }

  @Test
  void twoPurgesAtOnceThatShareThePartsComeBackTogether() throws IOException {
    cut(100_000, numbered(1, 0, 10, 95_000), numbered(1, 1, 10, 95_002).after(10));
    cut(110_000, numbered(2, 0, 10, 95_001).after(10), numbered(2, 1, 10, 95_001));
    assertThat(find(LAST).sources()).extracting(QueueSearch.Source::shard).containsExactly(0, 1);

    cut(200_000);
    cut(
        210_000,
        numbered(3, 0, 20, 205_000),
        numbered(3, 1, 20, 205_000),
        numbered(4, 0, 20, 205_001));
    assertThat(find(LAST).sources()).extracting(QueueSearch.Source::shard).containsExactly(0, 1);
  }

  @Test
  @KnownBug("Of two purges of a wide queue at once, only one's share may be restored")
  void twoPurgesAtOnceComeBackTogetherThoughOneIsHeldUp() throws IOException {
    cut(
        100_000,
        numbered(1, 0, 10, 95_000),
        numbered(2, 0, 10, 95_001).after(10),
        numbered(2, 1, 10, 95_001));
    cut(110_000);
    cut(120_000, numbered(1, 1, 20, 115_000));

    assertThat(find(LAST).sources())
        .as("what the purges took first from each part")
        .filteredOn(source -> source.purge() != null && source.purge().afterSequence() == 0)
        .extracting(QueueSearch.Source::shard)
        .containsExactly(0, 1);
  }

  @Test
  void anEmptyNoteOrdersTwoPurgesAndIsNoPurgeItself() throws IOException {
    var second = numbered(2, 1, 10, 94_000);
    var third = numbered(3, 1, 10, 99_000).after(10);
    cut(100_000, numbered(1, 0, 10, 95_000), numbered(2, 0, 10, 96_000).after(10), second, third);

    assertThat(find(LAST).sources()).extracting(QueueSearch.Source::purge).containsExactly(second);
  }

  @Test
  void aPurgeIsOnlyForItsTenantsLifeOrForOneThatHasItsKeys() throws IOException {
    creation = 2;
    key = "former";
    cut(100_000, purge(0, 99_000));
    assertThatThrownBy(() -> find(LAST)).hasMessageContaining("no purge");

    key = "own";
    cut(300_000, purge(0, 299_000));
    assertThat(find(LAST).found().timeMillis()).isEqualTo(299_000);
  }

  @Test
  void theQueueOfATenantThatLivedBetweenTwoCutsIsNotItsHeirs() throws IOException {
    long secondPart = 1L << com.tidewell.tideq.api.Part.REVISION_BITS | (CREATION - 1);
    var part = new com.tidewell.tideq.api.Part(0, secondPart);
    cut(100_000, new PurgeNote(JOBS, part, 0, 0, 10, 99_000, 0, true, false));

    assertThatThrownBy(() -> find(LAST)).hasMessageContaining("no purge");
  }

  @Test
  void aReaderWaitsForACutThatBeganAfterItWasAskedWhateverItsClockSays() throws IOException {
    cut(100_000, numbered(1, 0, 10, 99_000));
    var slow = SavedQueue.firstToken(40_000);
    var reader = reader();
    var waiting = reader.read(slow);
    assertThat(waiting.found()).isNull();

    cut(110_000);
    assertThat(reader.read(slow).found()).isNull();
    cut(120_000, numbered(2, 0, 20, 109_000));

    var last = new SavedQueue.Found(109_000, null);
    assertThat(reader.read(slow).found()).isEqualTo(last);
    assertThat(reader().read(waiting.next()).found()).isEqualTo(last);
  }

  private QueueReader reader() {
    return new QueueReader(archive, wanted(true, LAST), List::of, 1_024);
  }

  private QueueSearch.Plan find(long untilMillis) throws IOException {
    return find(true, untilMillis);
  }

  private QueueSearch.Plan find(boolean isBeforePurge, long untilMillis) throws IOException {
    return new QueueSearch(new Shelf(chains), wanted(isBeforePurge, untilMillis), List.of("own"))
        .find();
  }

  private static SavedQueue wanted(boolean isBeforePurge, long untilMillis) {
    return new SavedQueue(
        "acme", CREATION, JOBS.account(), JOBS.name(), isBeforePurge, untilMillis);
  }

  private void cut(long timeMillis, PurgeNote... notes) throws IOException {
    var tables = CatalogImage.tablesOf(List.of());
    var own = new TenantKey(key, Bytes.utf8("secret"), 7, Scope.ALL, 0, TenantKey.NEVER);
    var rows = new Encoder(0);
    for (var edit : List.of(tables.tenants.put("acme", 7L), tables.keys.put(key, own)))
      Records.writeRow(
          rows,
          edit.key(),
          new Encoder(0).bytes(edit.key()).number(creation).bytes(edit.value()).toBytes());
    var run = new Run(timeMillis, 1, 1, rows.size());
    assertThat(archive.create(run.name(0), rows.toBytes())).isTrue();
    var point = new SnapshotPoint(1, 1, 0, Membership.ofVoters(List.of(1)));
    var catalog =
        new Part(0, point, 0, Lineage.from(point), List.of(run), 0, List.of(), List.of(), null);
    var cut = new Manifest(timeMillis, List.of(catalog), listedMillis, notes.length > 0);
    archive.add(cut, List.of(notes));
    listedMillis = cut.listedMillis();
  }

  private static PurgeNote numbered(long request, int shard, long lastSequence, long millis) {
    var part = new com.tidewell.tideq.api.Part(shard, 10 + shard);
    long call = PurgeNote.numberOf(1, request);
    return new PurgeNote(JOBS, part, call, lastSequence - 10, lastSequence, millis, 0, true, false);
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
