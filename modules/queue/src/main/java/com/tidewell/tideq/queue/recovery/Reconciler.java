package com.tidewell.tideq.queue.recovery;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.queue.OldWork;
import com.tidewell.tideq.queue.Shard;
import com.tidewell.tideq.queue.store.Spaces;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.state.WriteListener;
import com.tidewell.tideq.state.WriteOutcome;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * One pass over a shard's subjects after a loss, which makes its two stores agree again. It runs on
 * the state store's leader, while no replica has views. Each subject gets its settings, {@link
 * OldWork#repairMoves} and a {@link SubjectRepair}, and the pass ends by writing {@link Recovered}.
 *
 * <p>Every step follows from what the stores hold now. So a pass that is cut short, by a new leader
 * or by another loss, is simply begun again.
 */
public final class Reconciler {
  /** What the catalog says of the shard's subjects. */
  public interface Settings {
    LongSortedSet subjects();

    /** The newest come first. */
    List<OldWork.Copy> formerCopies();

    /** Configures the subject, drops it or leaves it alone. False means "not known". */
    void enact(long subject, Consumer<Boolean> done);

    /** For a subject that one of the stores knows to be deleted. */
    void drop(long subject, Consumer<Boolean> done);
  }

  private static final int SUBJECTS_AT_ONCE = 64;

  private final Shard shard;
  private final Stores stores;
  private final Recovered losses;
  private final long term;
  private long newestRevision;

  public Reconciler(Shard shard) {
    this.shard = shard;
    stores = shard.stores();
    losses = Recovered.asOfNow(stores);
    term = stores.state().replica().status().term();
  }

  /** Whether this pass is needed, and nobody else can have served since it was made. */
  private boolean isDue() {
    return shard.leads()
        && shard.views().areSuspended()
        && stores.state().replica().status().term() == term
        && losses.isOfSameLosses(Recovered.asOfNow(stores))
        && losses.hasLossAfter(Recovered.read(stores));
  }

  /** Gives whether the shard has recovered. */
  public void run(Settings settings, Consumer<Boolean> done) {
    var visitAll = then(() -> visitAfter(0, settings, done), done);
    var copyAll =
        then(
            () -> shard.oldWork().repeatCopies(settings.formerCopies(), this::isDue, visitAll),
            done);
    Runnable begin =
        () -> {
          if (stores.areConsistent()) LossNotes.beginRecovery(stores, copyAll);
          else done.accept(false);
        };
    Runnable confirm = () -> stores.barriers(then(begin, done));
    Runnable settleStream = () -> stores.settleStream(0, then(confirm, done));
    then(() -> stores.state().replica().drain(then(settleStream, done)), done).accept(true);
  }

  /** Goes on after a step that is sure to have been made, unless the pass is no longer due. */
  Consumer<Boolean> then(Runnable next, Consumer<Boolean> done) {
    return sure -> {
      if (sure && isDue()) next.run();
      else done.accept(false);
    };
  }

  private void visitAfter(long after, Settings settings, Consumer<Boolean> done) {
    var subjects = subjectsAfter(after, settings);
    if (subjects.isEmpty()) {
      stores.putNote(
          0,
          Spaces.RECOVERED_KEY,
          Recovered.revision(stores),
          Recovered.asOfNow(stores).withNewestRevision(newestRevision),
          WriteListener.of(outcome -> done.accept(outcome instanceof WriteOutcome.Written)));
      return;
    }
    var next = then(() -> visitAfter(subjects.getLast(), settings, done), done);
    Gather.<Long, Boolean>all(
        subjects,
        (subject, visited) -> visit(subject, settings, visited),
        all -> stores.loop().execute(() -> next.accept(!all.contains(false))));
  }

  /** Either store, or the catalog, may be the only one to know of a subject. */
  private List<Long> subjectsAfter(long after, Settings settings) {
    var subjects = new LongAVLTreeSet(stores.stream().subjectsAfter(after, SUBJECTS_AT_ONCE));
    for (long space : stores.state().spacesFrom(Spaces.messages(after + 1), 2 * SUBJECTS_AT_ONCE))
      subjects.add(Spaces.subject(space));
    settings
        .subjects()
        .tailSet(after + 1)
        .longStream()
        .limit(SUBJECTS_AT_ONCE)
        .forEach(subjects::add);
    return subjects
        .headSet(Spaces.SUBJECTS_END)
        .longStream()
        .limit(SUBJECTS_AT_ONCE)
        .boxed()
        .toList();
  }

  private void visit(long subject, Settings settings, Consumer<Boolean> done) {
    newestRevision = Math.max(newestRevision, Part.revisionOf(subject));
    if (shard.awaitsCopy(subject) || hasLeftNothing(subject)) {
      done.accept(true);
      return;
    }
    var repair = then(() -> new SubjectRepair(this, stores, subject, done).start(), done);
    var putBack = then(() -> shard.oldWork().repairMoves(subject, this::isDue, repair), done);
    if (stores.stream().isSealed(subject) || stores.profile(subject).dropped())
      settings.drop(subject, repair);
    else settings.enact(subject, putBack);
  }

  /** A stream keeps a row for every queue that it ever had. */
  private boolean hasLeftNothing(long subject) {
    var stream = stores.stream();
    if (!stream.isSealed(subject) || stream.releasedThrough(subject) < stream.last(subject))
      return false;
    boolean isListed = stores.state().isListed(Spaces.profile(subject));
    if (!isListed) stores.state().unload(Spaces.profile(subject));
    return !isListed;
  }
}
