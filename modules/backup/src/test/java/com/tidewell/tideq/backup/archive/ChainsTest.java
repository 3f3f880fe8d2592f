package com.tidewell.tideq.backup.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.tidewell.tideq.backup.store.Place;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.simkit.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which cut a restore takes from several chains, and whom it stops. */
class ChainsTest {
  private static final Envelope OWN = new Envelope(new byte[32]);
  private static final long NEWEST = Long.MAX_VALUE;
  private static final List<String> HERE = List.of("here");
  private static final List<String> THERE = List.of("there");
  private static final List<String> YONDER = List.of("yonder");

  @TempDir private Path dir;
  @TempDir private Path elsewhere;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aChainWithoutItsBeginningIsStillTakenAndSealedAndTheFaultIsNamed(boolean isMissing)
      throws IOException {
    begin(dir, HERE, 100);
    var live = begin(dir, HERE, 200);
    var begun = dir.resolve(live.path("begun"));
    if (isMissing) Files.delete(begun);
    else Files.writeString(begun, "damaged");

    assertThat(shelf().cutAt(NEWEST).timeMillis()).isEqualTo(200);
    assertThat(shelf().faults()).singleElement().asString().startsWith(live.path("begun"));
    trail().sealFor(THERE);
    assertThat(live.isSealed()).isTrue();
  }

  @Test
  @KnownBug("If a store loses only its newest cuts, a restore takes an older one unawares")
  void aMissingNewestCutIsNamed() throws IOException {
    var chain = begin(dir, HERE, 100, 200, 300);
    var _ = chain.create(Run.begin(300, 7).name(0), new Encoder(0).text("rows").toBytes());
    Files.delete(dir.resolve(chain.path(Archive.nameOfCut(300))));

    assertThatThrownBy(() -> shelf().cutAt(NEWEST)).isInstanceOf(IOException.class);
  }

  @Test
  void aMissingNewestChainIsNamed() throws IOException {
    begin(dir, HERE, 100);
    var live = begin(dir, HERE, 200);
    MoreFiles.deleteRecursively(dir.resolve(live.chain()));

    assertThatThrownBy(() -> shelf().cutAt(NEWEST)).hasMessageContaining(live.chain());
    var earlier = shelf().cutAt(100);
    assertThatThrownBy(() -> trail().endsAfter(earlier)).hasMessageContaining(live.chain());
    assertThat(trail().whyUnstoppable(THERE, true)).contains(live.chain());
  }

  @Test
  void aChainThatGoesOnAfterAnUndoneRestoreForgetsItsDeletedSuccessor() throws IOException {
    var first = begin(dir, HERE, 100);
    MoreFiles.deleteRecursively(dir.resolve(begin(dir, THERE, 200).chain()));
    assertThat(shelf().mayGoOnIn(first.chain())).isFalse();

    cut(first, 300);

    assertThat(shelf().cutAt(NEWEST).timeMillis()).isEqualTo(300);
  }

  @Test
  void aCutThatARestoreReadsOutlastsItsTimeByADay() throws IOException {
    var chain = begin(dir, HERE, 100, 200, 300, 400);
    chain.want(200);

    Expiry.run(chain, 400, List.of());
    assertThat(chain.cuts()).containsExactly(200L, 300L, 400L);
    Expiry.run(chain, Duration.ofHours(25).toMillis(), List.of());
    assertThat(chain.cuts()).containsExactly(400L);
  }

  @Test
  void aMissingChainBetweenTwoIsNamedOnlyToOneWhoAsksForItsTime() throws IOException {
    begin(dir, HERE, 100);
    var middle = begin(dir, HERE, 200);
    begin(dir, HERE, 300);
    MoreFiles.deleteRecursively(dir.resolve(middle.chain()));

    assertThatThrownBy(() -> shelf().cutAt(250)).hasMessageContaining(middle.chain());
    assertThat(shelf().cutAt(100).timeMillis()).isEqualTo(100);
    assertThat(shelf().cutAt(NEWEST).timeMillis()).isEqualTo(300);
  }

  @Test
  void anEarlierChainDoesNotStandInForCutsThatHaveExpiredOrAreGone() throws IOException {
    begin(dir, HERE, 100);
    var live = begin(dir, HERE);
    assertThatThrownBy(() -> shelf().cutAt(NEWEST)).hasMessageContaining("has no cut");

    cut(live, 900_000);
    assertThatThrownBy(() -> shelf().cutAt(800_000)).hasMessageContaining(live.chain());
  }

  @Test
  void aLaterChainIsTheNewestThoughItsClockIsBehind() throws IOException {
    begin(dir, HERE, 800, 900);
    begin(dir, HERE, 100);

    assertThat(shelf().cutAt(NEWEST).timeMillis()).isEqualTo(100);
    assertThat(endsAfter(800)).containsExactly(900L, 100L);
    assertThat(endsAfter(100)).isEmpty();
  }

  @Test
  void aSiteThatWentOnInAnEarlierChainIsSealedAndHasTheLastWord() throws IOException {
    var first = begin(dir, HERE, 100);
    var second = begin(dir, HERE, 200, 300);
    cut(first, 400);

    assertThatThrownBy(() -> shelf().cutAt(NEWEST)).hasMessageContaining("Choose with --at");
    trail().sealFor(THERE);

    assertThat(first.isSealed() && second.isSealed()).isTrue();
    assertThat(endsAfter(200)).containsExactly(300L, 400L);
  }

  @Test
  void aSecondRestoreStopsTheFirstOnesSiteAndHeedsItsCuts() throws IOException {
    begin(dir, HERE, 100, 200);
    trail().sealFor(THERE);
    assertThat(trail().whyUnstoppable(THERE, true))
        .as("another host of the same restore")
        .isEmpty();
    assertThat(trail().whyUnstoppable(YONDER, true)).contains("not backed up here");
    assertThat(trail().whyUnstoppable(THERE, false)).contains("not backed up here");

    var second = begin(dir, THERE, 300);
    assertThat(trail().whyUnstoppable(THERE, true)).as("a host that is late").isNotEmpty();
    assertThat(trail().whyUnstoppable(YONDER, true)).isEmpty();
    trail().sealFor(YONDER);

    assertThat(second.isSealed()).isTrue();
    assertThat(endsAfter(100)).containsExactly(200L, 300L);
  }

  @Test
  void aCutThatSlipsInAfterTheSealHasNoSayOnAccess() throws IOException {
    var chain = begin(dir, HERE, 100, 200);
    trail().sealFor(THERE);
    assertThat(chain.create(Archive.nameOfCut(300), new Manifest(300, List.of()).toBytes()))
        .isTrue();

    assertThat(endsAfter(100)).containsExactly(200L);
  }

  @Test
  void aRestoreFollowsTheBackupToWhereItHasMoved() throws IOException {
    var former = begin(dir, HERE, 100);
    var live = begin(elsewhere, HERE, 200);
    Sequel.movedTo(Place.directory(elsewhere.toString()), live.chain(), HERE, 100).addTo(former);

    assertThatThrownBy(() -> shelf().cutAt(NEWEST)).hasMessageContaining(elsewhere.toString());
    assertThat(trail().whyUnstoppable(THERE, true)).isEmpty();
    trail().sealFor(THERE);
    assertThat(live.isSealed()).isTrue();
    assertThat(endsAfter(100)).containsExactly(200L);

    MoreFiles.deleteRecursively(elsewhere.resolve(live.chain()));
    assertThat(trail().whyUnstoppable(THERE, true)).contains("cannot be read");
  }

  @Test
  void aStoppedBackupCannotStopItsSiteUnlessThatHasComeBack() throws IOException {
    var chain = begin(dir, HERE, 100);
    Sequel.stopped(HERE, 100).addTo(chain);
    assertThat(trail().whyUnstoppable(THERE, true)).contains("was stopped");

    cut(chain, 200);
    assertThat(trail().whyUnstoppable(THERE, true)).isEmpty();
  }

  @Test
  void aPlaceBelongsToItsSiteHoweverOldItsCutsAreAndThenToThatOnesHeir() throws IOException {
    begin(dir, HERE, 100);
    assertThat(trail().isHeldBy(List.of("here", "there"))).isTrue();
    assertThat(trail().isHeldBy(THERE)).isFalse();

    trail().sealFor(THERE);
    assertThat(trail().isHeldBy(THERE)).isTrue();
    assertThat(trail().isHeldBy(YONDER)).isFalse();
  }

  @Test
  void anotherClustersChainIsNeitherRestoredNorSealed() throws IOException {
    begin(dir, HERE, 100);
    var store = Place.directory(dir.toString()).open();
    var foreign = new Envelope("another cluster's key".getBytes(UTF_8));
    var other = Shelf.ownIn(store, foreign).begin(store, foreign, HERE, 7);
    cut(other, 200);

    trail().sealFor(THERE);

    assertThat(shelf().cutAt(NEWEST).timeMillis()).isEqualTo(100);
    assertThat(other.isSealed()).isFalse();
  }

  @Test
  void aChainFollowsOneThatTheFormerReleaseNamedByItsClock() throws IOException {
    var store = Place.directory(dir.toString()).open();
    var old = new Archive(store, OWN, "chain-001799000000000-00000000000000ff");
    assertThat(old.create("begun", new Encoder(0).list(HERE, Encoder::text).toBytes())).isTrue();
    cut(old, 500);
    assertThat(trail().isHeldBy(HERE)).isTrue();

    var next = begin(dir, HERE, 400);

    assertThat(next.chain()).startsWith("chain-001799000000001-");
    assertThat(shelf().cutAt(NEWEST).timeMillis()).isEqualTo(400);
  }

  private List<Long> endsAfter(long timeMillis) throws IOException {
    var shelf = shelf();
    var ends = Trail.from(shelf, Place::open).endsAfter(shelf.cutAt(timeMillis));
    return ends.stream().map(Shelf.Entry::timeMillis).toList();
  }

  private Shelf shelf() throws IOException {
    return Shelf.in(Place.directory(dir.toString()).open(), OWN);
  }

  private Trail trail() throws IOException {
    return Trail.from(shelf(), Place::open);
  }

  private static Archive begin(Path place, List<String> site, long... cuts) throws IOException {
    var store = Place.directory(place.toString()).open();
    var chain = Shelf.ownIn(store, OWN).begin(store, OWN, site, place.hashCode());
    for (long time : cuts) cut(chain, time);
    return chain;
  }

  private static void cut(Archive into, long timeMillis) throws IOException {
    into.add(new Manifest(timeMillis, List.of()), List.of());
  }
}
