package com.tidewell.tideq.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.raft.Proposal;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.raft.SimulatedNodes;
import com.tidewell.tideq.state.WriteOutcome.Refused;
import com.tidewell.tideq.state.WriteOutcome.Written;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StateStoreTest {
  private static final int GROUP = 2;
  private static final long SPACE = 7;
  private static final Bytes VALUE = Bytes.utf8("leased");

  /** So few pages are cached that every test also reads and writes back cold ones. */
  private final SimulatedNodes<ReplicatedStateStore> nodes =
      new SimulatedNodes<>(1, 3, node -> new ReplicatedStateStore(node.host(GROUP), 2));

  private StateStore leader() {
    return nodes.get(nodes.leader(GROUP));
  }

  private WriteOutcome write(Write write) {
    var store = leader();
    return nodes.simulation().await(done -> Write.to(store, write, 0, Replica.NO_DEADLINE, done));
  }

  private long create(long key, boolean pinned) {
    return ((Written) write(new Write.Create(SPACE, key, VALUE, pinned))).revision();
  }

  private static List<Long> keys(StateStore store, long space) {
    var keys = new ArrayList<Long>();
    for (long key = store.keyAfter(space, 0);
        key != StateStore.NO_KEY;
        key = store.keyAfter(space, key)) keys.add(key);
    return keys;
  }

  @Test
  void ofManySwapsAtOneRevisionExactlyOneWins() {
    long revision = create(1, false);
    var outcomes = new ArrayList<WriteOutcome>();

    for (int i = 0; i < 200; i++) {
      Write.to(
          leader(),
          new Write.Swap(SPACE, 1, revision, Bytes.utf8("worker " + i), false),
          0,
          Replica.NO_DEADLINE,
          outcomes::add);
    }
    nodes.simulation().runUntil(() -> outcomes.size() == 200);

    assertThat(outcomes.getFirst()).isEqualTo(new Written(revision + 1));
    assertThat(outcomes.subList(1, 200)).containsOnly(Refused.CHANGED);
    assertThat(leader().get(SPACE, 1).value().asUtf8()).isEqualTo("worker 0");
  }

  @Test
  void aBurstOfWritesInOneTurnIsSplitIntoEntriesOf16Kb() {
    var store = leader();
    create(1, false);
    long before = store.replica().appliedIndex();
    var outcomes = new ArrayList<WriteOutcome>();

    for (int key = 2; key < 602; key++) {
      var write = new Write.Create(SPACE, key, Bytes.utf8("x".repeat(100)), false);
      Write.to(store, write, 0, Replica.NO_DEADLINE, outcomes::add);
    }
    nodes.simulation().runUntil(() -> outcomes.size() == 600);

    assertThat(outcomes).hasOnlyElementsOfType(Written.class);
    assertThat(store.replica().appliedIndex() - before).isGreaterThanOrEqualTo(4);
  }

  @Test
  void anUnloadedSpaceComesBackAsItWasAndLosesNoLaterWrite() {
    long revision = create(1, false);
    write(new Write.Retire(SPACE, 2, create(2, false)));

    leader().unload(SPACE);

    assertThat(write(new Write.Create(SPACE, 2, VALUE, false))).isEqualTo(Refused.CLOSED);
    assertThat(leader().get(SPACE, 1).revision()).isEqualTo(revision);
    for (long other = 1; other <= 4; other++)
      write(new Write.Create(SPACE + other, 1, VALUE, false));
    create(3, false);
    create(100, false);
    leader().unload(SPACE);
    var spaces = new ArrayList<Long>(leader().spacesFrom(0, 3));
    spaces.addAll(leader().spacesFrom(10, 3));
    assertThat(keys(leader(), SPACE)).containsExactly(1L, 3L, 100L);
    assertThat(spaces).containsExactly(7L, 8L, 9L, 10L, 11L);
  }

  @Test
  void aRecordThatChangedAfterTheSweeperSawItIsNotRetired() {
    long seen = create(1, false);
    write(new Write.Swap(SPACE, 1, seen, VALUE, false));

    assertThat(write(new Write.Retire(SPACE, 1, seen))).isEqualTo(Refused.CHANGED);
    assertThat(leader().get(SPACE, 1)).isNotNull();
  }

  @Test
  void aRetiredKeyStaysClosedAndRevisionsKeepRisingAfterAPowerCutOfAllNodes() {
    long retiredAt = ((Written) write(new Write.Retire(SPACE, 5, create(5, false)))).revision();
    nodes.simulation().runFor(20_000);

    nodes.ids().forEach(nodes::powerCut);
    nodes.ids().forEach(nodes::restart);

    assertThat(write(new Write.Create(SPACE, 5, VALUE, false))).isEqualTo(Refused.CLOSED);
    assertThat(create(4, false)).isGreaterThan(retiredAt);
    assertThat(leader().retiredAfter(SPACE, 0)).isEqualTo(5);
    assertThat(leader().retiredAfter(SPACE, 5)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void aFloorClosesAllButPinnedRecordsAndLeavesOtherSpacesAlone() {
    long loose = create(1, false);
    long pinned = create(2, true);
    create(101, false);
    write(new Write.Create(SPACE + 1, 1, VALUE, false));

    assertThat(write(new Write.RaiseFloor(SPACE, 0, 100))).isInstanceOf(Written.class);

    assertThat(write(new Write.RaiseFloor(SPACE, 0, 200))).isEqualTo(Refused.CHANGED);
    assertThat(write(new Write.Create(SPACE, 100, VALUE, false))).isEqualTo(Refused.CLOSED);
    assertThat(write(new Write.Swap(SPACE, 1, loose, VALUE, false))).isEqualTo(Refused.CLOSED);
    assertThat(write(new Write.Swap(SPACE, 2, pinned, VALUE, true))).isInstanceOf(Written.class);
    assertThat(write(new Write.RetireClosed(SPACE, 101))).isEqualTo(Refused.CHANGED);
    assertThat(write(new Write.RetireClosed(SPACE, 100))).isInstanceOf(Written.class);
    assertThat(keys(leader(), SPACE)).containsExactly(2L, 101L);
    assertThat(keys(leader(), SPACE + 1)).containsExactly(1L);
  }

  @Test
  void aLateWriteExpiresAloneInItsEntry() {
    nodes.simulation().runFor(5_000);
    var store = leader();
    var outcomes = new ArrayList<WriteOutcome>();

    Write.to(
        store,
        new Write.Create(SPACE, 1, VALUE, false),
        0,
        store.replica().timeMillis() - 1,
        outcomes::add);
    Write.to(
        store,
        new Write.Create(SPACE, 2, VALUE, false),
        9,
        store.replica().timeMillis() + 1_000,
        outcomes::add);
    nodes.simulation().runUntil(() -> outcomes.size() == 2);

    assertThat(outcomes.getFirst()).isEqualTo(new WriteOutcome.Failed(Proposal.Failure.EXPIRED));
    assertThat(keys(store, SPACE)).containsExactly(2L);
    assertThat(store.reliedOn()).isEqualTo(9);
  }

  @Test
  void aFollowerThatIsBehindSeesEveryAcknowledgedWriteAfterItsBarrier() {
    int follower = nodes.followers(GROUP).getFirst();
    nodes.network().delay(nodes.leader(GROUP), follower, 300);
    create(1, false);
    var store = nodes.get(follower);
    assertThat(store.get(SPACE, 1)).isNull();

    assertThat(nodes.simulation().<Boolean>await(store.replica()::barrier)).isTrue();

    assertThat(store.get(SPACE, 1)).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void everyReplicaMatchesAPlainMapThroughRandomWritesAndRestarts(long seed) {
    var random = new SplittableRandom(seed);
    var model = new TreeMap<Long, Revisioned>();
    var retired = new HashSet<Long>();
    var pinned = new HashSet<Long>();
    for (int step = 0; step < 1_500; step++) {
      long key = random.nextLong(1, 300);
      var value = Bytes.utf8("v".repeat(random.nextInt(200)));
      var held = model.get(key);
      if (held == null) {
        var outcome = write(new Write.Create(SPACE, key, value, false));
        if (retired.contains(key)) assertThat(outcome).isEqualTo(Refused.CLOSED);
        else model.put(key, new Revisioned(((Written) outcome).revision(), value));
      } else if (random.nextInt(4) == 0) {
        assertThat(write(new Write.Retire(SPACE, key, held.revision())))
            .isInstanceOf(Written.class);
        model.remove(key);
        retired.add(key);
        pinned.remove(key);
      } else {
        var written = (Written) write(new Write.Swap(SPACE, key, held.revision(), value, true));
        model.put(key, new Revisioned(written.revision(), value));
        pinned.add(key);
      }
      if (random.nextInt(100) == 0) {
        int node = random.nextInt(1, 4);
        nodes.powerCut(node);
        nodes.restart(node);
        nodes.simulation().runFor(5_000);
      }
    }

    assertEveryReplicaHolds(model);

    // Only a floor shows which records are pinned.
    assertThat(write(new Write.RaiseFloor(SPACE, 0, 300))).isInstanceOf(Written.class);
    assertThat(write(new Write.RetireClosed(SPACE, 300))).isInstanceOf(Written.class);
    assertThat(model.keySet().retainAll(pinned)).as("some were not pinned").isTrue();
    assertEveryReplicaHolds(model);
  }

  private void assertEveryReplicaHolds(Map<Long, Revisioned> model) {
    for (int node : nodes.ids()) {
      var store = nodes.get(node);
      assertThat(nodes.simulation().<Boolean>await(store.replica()::barrier)).isTrue();
      var found = new TreeMap<Long, Revisioned>();
      for (long key : keys(store, SPACE)) found.put(key, store.get(SPACE, key));
      assertThat(found).isEqualTo(model);
    }
  }

  /** So many that they would fill two log entries. */
  @Test
  void putsThatGoTogetherAllWinOrAllLose() {
    long revision = create(5_000, false);

    assertThat(createManyAndSwap(revision + 1)).containsOnly(Refused.CHANGED);
    assertThat(keys(leader(), SPACE)).containsExactly(5_000L);
    assertThat(createManyAndSwap(revision)).hasOnlyElementsOfType(Written.class);
    assertThat(keys(leader(), SPACE)).hasSize(5_000);
  }

  private List<WriteOutcome> createManyAndSwap(long revision) {
    var outcomes = new ArrayList<WriteOutcome>();
    var store = leader();
    store.beginTogether();
    for (int key = 1; key <= 5_000; key++) {
      var write =
          key < 5_000
              ? new Write.Create(SPACE, key, VALUE, false)
              : new Write.Swap(SPACE, key, revision, VALUE, false);
      Write.to(store, write, 0, Replica.NO_DEADLINE, outcomes::add);
    }
    store.endTogether();
    nodes.simulation().runUntil(() -> outcomes.size() == 5_000);
    return outcomes;
  }
}
