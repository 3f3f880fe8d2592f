package com.tidewell.tideq.queue.cleanup;

import static com.tidewell.tideq.queue.SimulatedShards.STANDARD;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Verify;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Owner;
import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.queue.QueueEngine;
import com.tidewell.tideq.queue.SimulatedShards;
import com.tidewell.tideq.queue.TestQueue;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PurgeHoldsTest {
  private final SimulatedShards shards = new SimulatedShards(2);

  @BeforeEach
  void startBackup() {
    shards.isBackedUp = true;
  }

  @Test
  void aDeletionThatNoCutCameForIsLetGoButStillListed() {
    var queue = queueWithAMessage();
    queue.call(new Call.Drop());
    shards.failOver(0);
    shards.simulation.runFor(100_000);
    assertThat(ask(PurgeHolds::list).notes()).singleElement().matches(PurgeNote::isHeld);

    shards.simulation.runFor(600_000);
    assertThat(ask(PurgeHolds::list).notes()).singleElement().matches(note -> !note.isHeld());
  }

  @Test
  void theNextCutListsEveryPurgeOrAnOverflowForIt() {
    for (int i = 0; i < 520; i++) queueWithAMessage().purge();
    shards.failOver(0);
    queueWithAMessage().purge();

    var listing = ask(PurgeHolds::list);
    assertThat(listing.notes()).hasSize(513);
    assertThat(listing.notes().subList(0, 512)).allMatch(PurgeNote::isHeld);
    assertThat(listing.notes().getLast().isOverflow()).isTrue();

    var _ =
        ask(holds -> {
          holds.saved(listing.throughKey());
          return true;
        });
    shards.simulation.runFor(1_000);
    queueWithAMessage().purge();
    assertThat(ask(PurgeHolds::list).notes()).singleElement().matches(PurgeNote::isHeld);
  }

  @Test
  void twoPurgesWithNoIdHaveNumbersOfTheirOwn() {
    var queue = queueWithAMessage();
    for (int request = 1; request <= 2; request++) {
      long attempt = AttemptTag.doubtful(AttemptTag.ANONYMOUS, request);
      queue.call(new Call.Purge(new DedupKey(5, 6, attempt)));
      shards.simulation.runFor(80_000);
      queue.send("job " + request);
    }

    var notes = ask(PurgeHolds::list).notes();
    assertThat(notes).hasSize(2).allMatch(PurgeNote::isNumbered);
    assertThat(notes).extracting(PurgeNote::call).doesNotHaveDuplicates();
  }

  @Test
  void aPurgeThatFindsNothingLeavesANoteOnlyBehindAnothers() {
    var queue = queueWithAMessage();
    queue.purge();
    queue.purge();
    var listing = ask(PurgeHolds::list);
    assertThat(listing.notes()).extracting(PurgeNote::isEmpty).containsExactly(false, true);

    var _ =
        ask(holds -> {
          holds.saved(listing.throughKey());
          return true;
        });
    shards.simulation.runFor(1_000);
    queue.purge();
    assertThat(ask(PurgeHolds::list).notes()).isEmpty();
  }

  @Test
  @KnownBug("A queue that is purged several times a second frees no disk while a backup is on")
  void aStoredPurgeFreesItsDiskThoughALaterOneIsHeld() {
    var queue = queueWithAMessage();
    queue.send(TestQueue.numbered("job".repeat(300), 100));
    long littleBytes = queue.heldBytes() / 10;
    queue.purge();
    var stored = ask(PurgeHolds::list);
    queue.send("job");
    queue.purge();

    save(stored);
    long heldBytes = queue.heldBytes();

    save(ask(PurgeHolds::list));
    Verify.verify(queue.heldBytes() < littleBytes, "with no later purge the disk is freed");
    assertThat(heldBytes).isLessThan(littleBytes);
  }

  private void save(PurgeHolds.Listing listing) {
    var _ =
        ask(holds -> {
          holds.saved(listing.throughKey());
          return true;
        });
    shards.simulation.runFor(30_000);
  }

  private TestQueue queueWithAMessage() {
    var queue = shards.queue(STANDARD);
    queue.version++;
    queue.call(new Call.Configure(new Owner(queue.part.subject(), 0, "jobs"), STANDARD, false));
    queue.send("job");
    return queue;
  }

  private <T> T ask(Function<PurgeHolds, T> question) {
    var local = shards.local(shards.leader(0), 0);
    var answer = new AtomicReference<T>();
    var holds = ((QueueEngine) local.engine()).cleanup().purgeHolds();
    local.loop().execute(() -> answer.set(question.apply(holds)));
    shards.simulation.runFor(10);
    return answer.get();
  }
}
