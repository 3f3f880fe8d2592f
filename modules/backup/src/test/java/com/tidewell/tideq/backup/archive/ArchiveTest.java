package com.tidewell.tideq.backup.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.backup.store.Place;
import com.tidewell.tideq.backup.store.Store;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.raft.log.Lineage;
import com.tidewell.tideq.raft.log.SnapshotPoint;
import com.tidewell.tideq.raft.membership.Membership;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveTest {
  private static final Envelope OWN = new Envelope(new byte[32]);
  private static final Bytes CONTENT = Bytes.utf8("invoice 881");

  @TempDir private Path dir;
  private Store store;
  private Archive archive;

  @BeforeEach
  void begin() throws IOException {
    store = Place.directory(dir.toString()).open();
    archive = begin(1, OWN);
  }

  @Test
  void anObjectShowsNothingAndEveryChangedByteIsNoticed() throws IOException {
    byte[] object = OWN.close("a", CONTENT);
    assertThat(new String(object, UTF_8)).doesNotContain("invoice");
    assertThat(OWN.open("a", object)).isEqualTo(CONTENT);
    assertThatThrownBy(() -> OWN.open("b", object)).hasMessageStartingWith("b is damaged");
    for (int i = 0; i < object.length; i++) {
      byte[] changed = object.clone();
      changed[i] ^= 1;
      assertThatThrownBy(() -> OWN.open("a", changed)).hasMessageStartingWith("a is damaged");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 4_095, 4_096, 4_097, 8_192})
  void anObjectOfAnySizeOpensOnlyWhole(int size) throws IOException {
    var content = Bytes.utf8("x".repeat(size));
    byte[] object = OWN.close("a", content);
    assertThat(OWN.open("a", object)).isEqualTo(content);
    for (int length = 0; length < object.length; length++) {
      byte[] cutOff = Arrays.copyOf(object, length);
      assertThatThrownBy(() -> OWN.open("a", cutOff)).isInstanceOf(BadObjectException.class);
    }
  }

  @Test
  void expiryKeepsTheOldRunsThatAKeptCutBuildsOn() throws IOException {
    var dead = run(100);
    var deep = run(101);
    var unfinished = run(400);
    cut(archive, 101, dead, deep);
    cut(archive, 200, deep);
    cut(archive, 300, deep, run(300));

    Expiry.run(archive, 200, List.of());

    assertThat(archive.cuts()).containsExactly(200L, 300L);
    assertThat(archive.read(deep.name(0))).isEqualTo(CONTENT);
    assertThat(archive.read(unfinished.name(0))).isEqualTo(CONTENT);
    assertThatThrownBy(() -> archive.read(dead.name(0))).hasMessageEndingWith("is missing");
  }

  @Test
  void whileNoCutCanBeStoredOldOnesStillExpireButNotTheNewestOrWhatTheNextNeeds()
      throws IOException {
    var dead = run(100);
    var builtOn = run(101);
    var repacked = run(150);
    var live = run(200);
    cut(archive, 101, dead, builtOn);
    archive.add(
        new Manifest(200, List.of(part(new Repack(1, 0, null, List.of(repacked)), live))),
        List.of());

    Expiry.run(archive, 9_000, List.of(part(null, builtOn)));

    assertThat(archive.cuts()).containsExactly(200L);
    for (var run : List.of(builtOn, repacked, live))
      assertThat(archive.read(run.name(0))).isEqualTo(CONTENT);
    assertThatThrownBy(() -> archive.read(dead.name(0))).hasMessageEndingWith("is missing");
  }

  @Test
  void aSealedChainTakesNoCutAndLosesNone() throws IOException {
    cut(archive, 100);
    cut(archive, 900);
    assertThat(archive.seal(900)).isTrue();

    assertThatThrownBy(() -> cut(archive, 1_000)).hasMessageContaining("sealed");
    Expiry.run(archive, 899, List.of());
    assertThat(archive.cuts()).containsExactly(100L, 900L);
  }

  @Test
  void aDirectoryThatIsNotTheSharedOneIsFoundOut(@TempDir Path local) {
    var unmounted = new Archive(Place.directory(local.toString()).open(), OWN, archive.chain());

    assertThatThrownBy(unmounted::isSealed).hasMessageContaining("mounted on every node");
  }

  private Archive begin(long timeMillis, Envelope envelope) throws IOException {
    var begun = new Archive(store, envelope, Archive.newChain(timeMillis, 7));
    begun.begin(List.of("here"));
    return begun;
  }

  private Run run(long bornMillis) throws IOException {
    var run = new Run(bornMillis, 1, 1, CONTENT.length());
    assertThat(archive.create(run.name(0), CONTENT)).isTrue();
    return run;
  }

  private static void cut(Archive into, long timeMillis, Run... runs) throws IOException {
    into.add(new Manifest(timeMillis, List.of(part(null, runs))), List.of());
  }

  private static Part part(@Nullable Repack repack, Run... runs) {
    var point = new SnapshotPoint(1, 1, 0, Membership.ofVoters(List.of(1)));
    return new Part(
        0, point, 0, Lineage.from(point), List.of(), 0, List.of(runs), List.of(), repack);
  }
}
