package com.tidewell.tideq.queue;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Owner;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Reply.Purged.Standing;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.CallLimits;
import com.tidewell.tideq.queue.cleanup.PurgeNote;
import com.tidewell.tideq.queue.retry.LookUps;
import com.tidewell.tideq.queue.store.Profile;
import com.tidewell.tideq.queue.store.Spaces;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.stream.Stream;
import com.tidewell.tideq.stream.StreamOutcome;
import java.util.ArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Calls on a queue as a whole. Each is a few idempotent steps, so a repeat finishes a broken one.
 */
final class Management {
  private static final long MOVES_POLL_MILLIS = 20;
  private static final int MOVES_POLLS = 100;
  private static final int SPACES_PER_PAGE = 256;

  private final Shard shard;
  private final Stores stores;

  Management(Shard shard) {
    this.shard = shard;
    this.stores = shard.stores();
  }

  /**
   * The first look at the profile only spares another queue's subject the fence. The write of the
   * profile decides whose the subject is.
   */
  void configure(ShardExchange exchange, Call.Configure call) {
    long subject = exchange.subject();
    long version = exchange.version();
    var owner = call.owner();
    Runnable save =
        () ->
            stores.updateProfile(
                subject,
                profile ->
                    profile.admits(owner)
                        ? profile.claimedBy(owner).configured(version, call.rules(), call.held())
                        : profile,
                exchange.ifSure(
                    () -> ifAdmitted(exchange, owner, () -> exchange.answer(new Reply.Done()))));
    Consumer<StreamOutcome> fenced =
        outcome -> {
          if (outcome instanceof StreamOutcome.Failed) exchange.fail(outcome);
          else if (!stores.stream().isSealed(subject)) save.run();
          else exchange.refuse(owner == null ? Refusal.STALE_ROUTE : Refusal.SUBJECT_TAKEN);
        };
    ifAdmitted(exchange, owner, () -> stores.stream().fence(subject, version, fenced));
  }

  /**
   * A subject is never used again, so a drop is final whatever its version. It is claimed before it
   * is sealed. One that was never configured is marked as dropped at once, since it has no fence.
   */
  void drop(ShardExchange exchange, Call.Drop call) {
    var owner = call.owner();
    if (owner == null) {
      seal(exchange);
      return;
    }
    stores.updateProfile(
        exchange.subject(),
        profile -> (profile.equals(Profile.NONE) ? profile.asDropped() : profile).claimedBy(owner),
        exchange.ifSure(() -> ifAdmitted(exchange, owner, () -> seal(exchange))));
  }

  private void ifAdmitted(ShardExchange exchange, @Nullable Owner claimant, Runnable next) {
    if (!stores.isLeader()) exchange.retry();
    else if (stores.profile(exchange.subject()).admits(claimant)) next.run();
    else exchange.refuse(Refusal.SUBJECT_TAKEN);
  }

  private void seal(ShardExchange exchange) {
    long subject = exchange.subject();
    stores.stream()
        .seal(
            subject,
            exchange.ifDone(last ->
                shard
                    .purgeHolds()
                    .note(
                        subject,
                        /* call= */ 0,
                        last,
                        exchange.ifSure(() -> markDropped(exchange, last)))));
  }

  private void markDropped(ShardExchange exchange, long last) {
    stores.updateProfile(
        exchange.subject(), Profile::asDropped, exchange.ifSure(() -> close(exchange, last)));
  }

  /** A deleted topic still delivers what it has acknowledged. */
  private void close(ShardExchange exchange, long last) {
    boolean delivers = stores.profile(exchange.subject()).isTopic();
    stores.raiseFloor(exchange.subject(), delivers ? 0 : last, done(exchange));
  }

  void listSubjects(ShardExchange exchange, Call.ListSubjects call) {
    Runnable list =
        () -> {
          if (shard.leads()) exchange.answer(subjectsAfter(call.afterSubject()));
          else exchange.retry();
        };
    stores.state().replica().barrier(exchange.ifSure(list));
  }

  private Reply.Subjects subjectsAfter(long afterSubject) {
    var spaces = stores.state().spacesFrom(Spaces.profile(afterSubject + 1), SPACES_PER_PAGE);
    var found = new ArrayList<Reply.Subject>();
    long last = 0;
    for (long space : spaces) {
      if (!Spaces.isProfile(space)) continue;
      last = Spaces.subject(space);
      var profile = stores.profile(last);
      if (profile.version() != 0 && !profile.dropped())
        found.add(new Reply.Subject(last, profile.owner(), profile.rules()));
      // An empty queue has no view, and must not come to take memory by being listed.
      if (shard.views().ifLoaded(last) == null && !shard.views().isLoading(last))
        stores.state().unload(space);
    }
    if (spaces.size() < SPACES_PER_PAGE) return new Reply.Subjects(found, 0);
    long lastSpace = spaces.getLong(spaces.size() - 1);
    return new Reply.Subjects(found, Math.max(last, Spaces.subject(lastSpace) - 1));
  }

  /** The mark is kept under the call's key, so that a late retry cannot take newer sends. */
  void purge(ShardExchange exchange, Call.Purge call) {
    var key = LookUps.streamKey(call.key());
    var marked =
        exchange.ifDone(last ->
            finishPurge(exchange, key, last, new Reply.Purged(Standing.OWN, key.attempt())));
    Runnable mark =
        () ->
            stores.stream()
                .mark(
                    exchange.subject(),
                    exchange.version(),
                    key,
                    LookUps.streamKeyIfAny(call.byName()),
                    call.mayBegin(),
                    exchange.arrivedMillis(),
                    exchange.streamDeadlineMillis(),
                    outcome -> {
                      if (outcome == StreamOutcome.Refused.LOCKED_OUT) finishEarlier(exchange, key);
                      else marked.accept(outcome);
                    });
    exchange.enterWithoutExpiry(view -> {
      if (view.takesMoves()) shard.doorstep().clear(view.subject(), exchange.ifSure(mark));
      else mark.run();
    });
  }

  /** A refusal says that the earlier purge has had its effect, and that may have been cut off. */
  private void finishEarlier(ShardExchange exchange, Stream.Key key) {
    var earlier = stores.stream().lastMark(exchange.subject(), key);
    if (earlier == null) {
      exchange.answer(new Reply.Purged(Standing.BARRED, key.attempt()));
      return;
    }
    exchange.markWritten();
    // Later, the other parts could forget their marks before the call is over, and make new ones.
    boolean isKnown =
        earlier.ageMillis() < Stream.DEDUP_WINDOW_MILLIS - CallLimits.UNDER_WAY_MILLIS;
    var standing = isKnown ? Standing.POSSIBLY_OWN : Standing.POSSIBLY_OWN_LONG_AGO;
    finishPurge(exchange, key, earlier.sequence(), new Reply.Purged(standing, earlier.attempt()));
  }

  private void finishPurge(ShardExchange exchange, Stream.Key key, long last, Reply.Purged reply) {
    Runnable purge =
        () ->
            stores.purgeThrough(
                exchange.subject(),
                last,
                exchange.ifSure(() -> awaitMoves(exchange, last, reply, MOVES_POLLS)));
    Runnable note =
        () ->
            shard
                .purgeHolds()
                .note(
                    exchange.subject(), callOf(key, reply.attempt()), last, exchange.ifSure(purge));
    shard.arrivalNoter().awaitNotes(exchange.ifSure(note));
  }

  /** The other parts of a wide queue get a key that has the doubtful attempt in it already. */
  private long callOf(Stream.Key key, long attempt) {
    if (!shard.names().numbersPurges()) return key.low() | 1;
    long request = AttemptTag.isDoubtful(attempt) ? key.high() ^ attempt : key.high();
    return PurgeNote.numberOf(key.low(), request);
  }

  /**
   * Otherwise a purged message could reach its dead-letter queue after the purge was answered. The
   * purge has taken effect by now, so nothing here may refuse it.
   */
  private void awaitMoves(ShardExchange exchange, long last, Reply reply, int pollsLeft) {
    var view = shard.leads() ? shard.views().get(exchange.subject()) : null;
    if (view != null && shard.mover().purged(view, last)) {
      exchange.answer(reply);
    } else if (view == null || pollsLeft == 0) {
      exchange.retry();
    } else {
      stores
          .loop()
          .schedule(MOVES_POLL_MILLIS, () -> awaitMoves(exchange, last, reply, pollsLeft - 1));
    }
  }

  private static Consumer<Boolean> done(ShardExchange exchange) {
    return exchange.ifSure(() -> exchange.answer(new Reply.Done()));
  }
}
