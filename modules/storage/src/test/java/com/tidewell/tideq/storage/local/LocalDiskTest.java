package com.tidewell.tideq.storage.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.disk.CorruptPagesException;
import com.tidewell.tideq.storage.GroupStorage;
import com.tidewell.tideq.storage.Inspector;
import com.tidewell.tideq.storage.Location;
import com.tidewell.tideq.storage.LogRecord;
import com.tidewell.tideq.storage.Migration;
import com.tidewell.tideq.storage.Pages;
import com.tidewell.tideq.storage.Storage.Condition;
import com.tidewell.tideq.storage.StorageSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalDiskTest {
  private static final StorageSettings SETTINGS = checkpointingEvery(Duration.ofDays(1));
  private static final Bytes KEY = Bytes.utf8("key");

  @TempDir Path temp;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void pagesRetainedRecordsAndTheTailSurviveARestart(boolean direct) {
    var settings = SETTINGS.withDirectWrites(direct);
    var kept = fill(settings);

    try (var node = new RealNode(data(), settings)) {
      assertThat(node.storage.condition()).isEqualTo(Condition.SOUND);
      assertWhole(node);
      assertThat(read(node, kept)).isEqualTo(new LogRecord(KEY, KEY));
    }
  }

  @Test
  void powerCutInTheFirstStartOfAnEmptyNodeSetsNothingAside() throws IOException {
    new RealNode(data(), SETTINGS).close();
    // As it is before the database is whole, and so before there is a log.
    try (var disk = LocalDisk.open(data(), SETTINGS, _ -> {})) {
      disk.list("log").forEach(disk::delete);
      disk.delete("log");
      disk.delete("pages/CURRENT");
    }

    try (var node = new RealNode(data(), SETTINGS)) {
      assertThat(node.storage.condition()).isEqualTo(Condition.EMPTY);
    }
    assertThat(data().resolve("damaged")).doesNotExist();
  }

  @Test
  void anUncachedReadGivesAnyRangeAndStopsWhereTheFileEnds() throws IOException {
    var content = new byte[600_001];
    new Random(1).nextBytes(content);
    try (var disk = LocalDisk.open(data(), SETTINGS, _ -> {})) {
      Files.write(data().resolve("odd"), content);
      assertThat(disk.openToReadUncached("missing")).isNull();
      try (var file = Objects.requireNonNull(disk.openToReadUncached("odd"))) {
        assertThat(file.read(4_095, 2)).isEqualTo(Bytes.wrap(content, 4_095, 2));
        assertThat(file.read(77, 550_000)).isEqualTo(Bytes.wrap(content, 77, 550_000));
        assertThat(file.read(599_000, 9_000)).isEqualTo(Bytes.wrap(content, 599_000, 1_001));
        assertThat(file.read(600_005, 9)).isEqualTo(Bytes.EMPTY);
      }
    }
  }

  /** The directory was written by the first build of this format. It is never to be regenerated. */
  @Test
  void directoryOfFormatOneOpensWhole() throws IOException {
    copy(Path.of("src/test/resources/format-1"), data());
    try (var disk = LocalDisk.open(data(), SETTINGS, _ -> {})) {
      assertThat(Migration.run(disk)).isTrue();
    }

    try (var node = new RealNode(data(), SETTINGS)) {
      assertThat(node.storage.condition()).isEqualTo(Condition.COPIED);
      assertThat(node.storage.groups()).containsExactly(1);
      assertThat(replay(node)).containsExactly("tail");
      var saved = new ArrayList<Bytes>();
      node.run(1, group -> saved.add(group.pages(16).get(Bytes.utf8("location"))));
      var in = new Decoder(saved.getFirst());
      var retained = new Location(in.number(), in.smallNumber());
      assertThat(read(node, retained).body().asUtf8()).isEqualTo("a body");
      assertThat(node.storage.stats().liveBytes()).isEqualTo(retained.length());
    }
  }

  @Test
  void directoryIsRefusedToThisAndOtherProcessesUntilItIsClosed() throws IOException {
    try (var _ = new RealNode(data(), SETTINGS)) {
      assertThatThrownBy(() -> new RealNode(data(), SETTINGS)).hasMessageContaining("in use");
      assertThat(SecondProcess.tryToOpen(data())).contains("in use");
    }
    assertThat(SecondProcess.tryToOpen(data())).contains("opened");
  }

  @Test
  void movedDirectoryIsSoundButARestoredOneIsACopy() throws IOException {
    fill(SETTINGS);
    var moved = Files.move(data(), temp.resolve("moved"));
    copy(moved, temp.resolve("backup"));
    assertThat(condition(moved)).isEqualTo(Condition.SOUND);

    MoreFiles.deleteRecursively(moved, RecursiveDeleteOption.ALLOW_INSECURE);
    copy(temp.resolve("backup"), moved);

    assertThat(condition(moved)).isEqualTo(Condition.COPIED);
  }

  @Test
  void harmToAnyFileOfThePageDatabaseIsReportedOrChangesNothing() throws IOException {
    fill(SETTINGS);
    var random = new Random(1);
    var conditions = new ArrayList<Condition>();
    for (var file : files(data().resolve("pages"))) {
      byte[] content = Files.isRegularFile(file) ? Files.readAllBytes(file) : new byte[0];
      for (int harm = 0; harm < 4 && content.length > 0; harm++) {
        var victim = temp.resolve("victim");
        copy(data(), victim);
        harm(victim.resolve(data().relativize(file)), content.clone(), harm, random);
        try (var node = new RealNode(victim, SETTINGS)) {
          conditions.add(node.storage.condition());
          if (node.storage.condition() != Condition.DAMAGED) assertWhole(node);
        }
        MoreFiles.deleteRecursively(victim, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    }
    assertThat(conditions).contains(Condition.DAMAGED, Condition.COPIED);
  }

  @Test
  void pageDamageMetWhileRunningIsRememberedThoughItDoesNotShowAgain() throws IOException {
    fill(SETTINGS);
    var table = newestTable();
    byte[] content = Files.readAllBytes(table);
    try (var node = new RealNode(data(), SETTINGS)) {
      // The large page before this key keeps it out of the blocks that opening has cached.
      Files.write(table, new byte[content.length]);
      assertThatThrownBy(() -> node.run(1, group -> group.pages(16).get(KEY)))
          .hasCauseInstanceOf(CorruptPagesException.class);
    }
    Files.write(table, content);

    assertThat(condition(data())).isEqualTo(Condition.DAMAGED);
  }

  @Test
  void inspectionChangesNoFile() throws IOException {
    fill(SETTINGS);
    var before = stamps();

    try (var disk = LocalDisk.openToInspect(data())) {
      var report = new Inspector(disk).report();
      assertThat(report.condition()).isEqualTo(Condition.SOUND);
      assertThat(report.groups()).singleElement().returns(1, Inspector.GroupInfo::recordsToReplay);
    }

    assertThat(stamps()).isEqualTo(before);
  }

  @Test
  void putsOfAnySizeAndDeletesReachTheDatabaseThroughReusedArrays() {
    fill(SETTINGS);
    var random = new Random(1);
    var expected = new TreeMap<Bytes, Bytes>();
    try (var node = new RealNode(data(), SETTINGS)) {
      for (int round = 0; round < 4; round++) {
        node.run(
            1,
            group -> {
              for (int i = 0; i < 100; i++) {
                var key = Bytes.utf8("page " + random.nextInt(150));
                if (expected.remove(key) != null) {
                  group.pages(17).delete(key);
                } else {
                  expected.put(key, Bytes.utf8(key.asUtf8().repeat(random.nextInt(4) * 1_000)));
                  group.pages(17).put(key, expected.get(key));
                }
              }
            });
        node.await(1, GroupStorage::checkpoint);
      }
    }

    var found = new TreeMap<Bytes, Bytes>();
    try (var node = new RealNode(data(), SETTINGS)) {
      node.run(
          1,
          group ->
              group.pages(17).scanFrom(Bytes.EMPTY, (key, value) -> found.put(key, value) == null));
    }
    assertThat(found).isEqualTo(expected);
  }

  @Test
  void frozenPagesOutlastAClearAndItsCheckpoint() {
    fill(SETTINGS);
    try (var node = new RealNode(data(), SETTINGS)) {
      var frozen = new ArrayList<Pages.Frozen>();
      node.run(1, group -> frozen.add(group.pages(16).freeze()));
      node.run(1, group -> group.pages(16).clear());
      node.await(1, GroupStorage::checkpoint);

      node.run(1, group -> assertThat(group.pages(16).get(KEY)).isNull());
      try (var pages = frozen.getFirst()) {
        var values = new ArrayList<Bytes>();
        pages.scanFrom(Bytes.EMPTY, (_, value) -> values.add(value));
        assertThat(values).containsExactly(KEY).containsExactly(pages.get(KEY));
      }
    }
  }

  @Test
  void loopsThatAppendAndReadAtOnceSeeOnlyTheirOwnBytes() {
    RealNode.format(data());
    try (var node = new RealNode(data(), SETTINGS)) {
      var writers = IntStream.range(0, 4).mapToObj(group -> new Writer(node, group)).toList();
      writers.forEach(writer -> node.join(writer.done));

      assertThat(node.storage.stats().coldReads()).isPositive();
      assertThat(node.storage.stats().failedReads()).isZero();
    }
  }

  /**
   * Appends in bursts, and after each reads back old and new records while the cache turns over.
   */
  private static final class Writer {
    final CompletableFuture<Object> done = new CompletableFuture<>();
    private final int id;
    private final GroupStorage group;
    private final List<Location> written = new ArrayList<>();
    private final Random random = new Random(1);

    Writer(RealNode node, int id) {
      var loop = node.newLoop();
      this.id = id;
      this.group = node.storage.attach(id, loop);
      loop.execute(this::burst);
    }

    private void burst() {
      for (int i = 0; i < 50; i++) {
        written.add(group.append(KEY, body(written.size())));
        group.retain(written.getLast());
        int index = random.nextInt(written.size());
        group.read(written.get(index), record -> assertThat(record.body()).isEqualTo(body(index)));
      }
      group.whenSynced(written.size() < 3000 ? this::burst : () -> done.complete(this));
    }

    private Bytes body(int index) {
      return Bytes.utf8((id + ":" + index + " ").repeat(index % 1000));
    }
  }

  /**
   * The tests know what each checkpoint holds, and what follows the last. So neither changed pages
   * nor a slow machine may bring on one that they have not asked for.
   */
  private static StorageSettings checkpointingEvery(Duration interval) {
    var small = StorageSettings.of(0).withMaxDiskBytes(256 << 20);
    return new StorageSettings(
        small.blockBytes(),
        small.chunkBytes(),
        small.logCacheBytes(),
        small.pageCacheBytes(),
        /* unsavedPageBytes= */ Long.MAX_VALUE,
        small.segmentBytes(),
        interval.toMillis(),
        small.checkpointBytes(),
        small.keepBytes(),
        small.reserveBytes(),
        small.maxDiskBytes(),
        small.evacuateAfterMillis(),
        small.readers(),
        small.directWrites());
  }

  private Path newestTable() throws IOException {
    return files(data()).stream().filter(f -> f.toString().endsWith(".sst")).toList().getLast();
  }

  private Path data() {
    return temp.resolve("data");
  }

  /** Leaves a page and a retained record in a checkpoint, and one record after it. */
  private Location fill(StorageSettings settings) {
    RealNode.format(data());
    var kept = new ArrayList<Location>();
    try (var node = new RealNode(data(), settings)) {
      node.run(1, group -> kept.add(group.append(KEY, KEY)));
      node.run(1, group -> group.retain(kept.getFirst()));
      node.run(1, group -> group.pages(16).put(KEY, KEY));
      node.run(1, group -> group.pages(15).put(KEY, Bytes.wrap(new byte[10_000])));
      node.await(1, GroupStorage::checkpoint);
      node.run(1, group -> group.append(Bytes.utf8("tail"), Bytes.EMPTY));
      node.await(1, GroupStorage::whenSynced);
    }
    return kept.getFirst();
  }

  private static LogRecord read(RealNode node, Location location) {
    var record = new CompletableFuture<LogRecord>();
    node.run(1, group -> group.read(location, record::complete));
    node.join(record);
    return record.join();
  }

  private static List<String> replay(RealNode node) {
    var heads = new ArrayList<String>();
    node.run(1, group -> group.replay((_, record) -> heads.add(record.head().asUtf8())));
    return heads;
  }

  private static void assertWhole(RealNode node) {
    assertThat(replay(node)).containsExactly("tail");
    node.run(1, group -> assertThat(group.pages(16).get(KEY)).isEqualTo(KEY));
  }

  private static void harm(Path file, byte[] content, int kind, Random random) throws IOException {
    int position = random.nextInt(content.length);
    switch (kind) {
      case 0 -> Files.delete(file);
      case 1 -> Files.write(file, Arrays.copyOf(content, position));
      case 2 -> Files.write(file, Arrays.copyOf(content, content.length - 1));
      default -> {
        content[position] ^= (byte) (1 << random.nextInt(8));
        Files.write(file, content);
      }
    }
  }

  private static Condition condition(Path directory) {
    try (var node = new RealNode(directory, SETTINGS)) {
      return node.storage.condition();
    }
  }

  private Map<Path, Object> stamps() throws IOException {
    var stamps = new TreeMap<Path, Object>();
    for (var file : files(data())) stamps.put(file, Files.getLastModifiedTime(file));
    return stamps;
  }

  private static void copy(Path from, Path to) throws IOException {
    for (var file : files(from)) {
      Files.copy(file, to.resolve(from.relativize(file)), StandardCopyOption.COPY_ATTRIBUTES);
    }
  }

  private static List<Path> files(Path directory) throws IOException {
    try (var files = Files.walk(directory)) {
      return files.sorted().toList();
    }
  }
}
