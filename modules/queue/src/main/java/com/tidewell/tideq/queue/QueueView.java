package com.tidewell.tideq.queue;

import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.queue.MessageState.Finished;
import com.tidewell.tideq.queue.MessageState.History;
import com.tidewell.tideq.queue.MessageState.Leased;
import com.tidewell.tideq.queue.MessageState.Moving;
import com.tidewell.tideq.state.Revisioned;
import it.unimi.dsi.fastutil.longs.LongList;
import org.jspecify.annotations.Nullable;

/**
 * What one replica knows of one queue, arranged for quick decisions. It is derived from the two
 * stores and follows only what they have committed; reservations are its one thought of its own.
 *
 * <p>Invariant, while the stores are consistent: each message above the floor is visible, in
 * flight, delayed or finished, and just one of these. Every update adds to a set or removes from
 * one, so the view comes right in whichever order the two stores report.
 */
final class QueueView {
  /** The most that one claim usually adds to a view. */
  private static final int CLAIM_BYTES = Attempts.ENTRY_BYTES + GroupOrder.GROUP_BYTES;

  private final Stores stores;
  private final Reservations reservations;
  private final long reservationBase;
  private final long subject;
  private final Visible visible = new Visible();
  private final InFlight inFlight;
  private final Attempts attempts = new Attempts();
  private final Order order;
  private final Chores chores = new Chores();
  private final QueueMemory.Charge charge;
  private @Nullable Delayed delayed;
  private @Nullable Departures departures;

  private int reservedCount;
  private Profile profile;
  private long floor;
  private boolean discarded;

  QueueView(
      Stores stores, Reservations reservations, QueueMemory memory, long subject, Profile profile) {
    this.charge = memory.newCharge(subject);
    this.reservations = reservations;
    this.reservationBase = reservations.newBase();
    this.stores = stores;
    this.subject = subject;
    this.profile = profile;
    this.inFlight = new InFlight(stores, subject);
    this.order =
        profile.rules().fifo() ? new GroupOrder(this, stores.stream()) : new OldestFirst(this);
  }

  long subject() {
    return subject;
  }

  Profile profile() {
    return profile;
  }

  Rules rules() {
    return profile.rules();
  }

  boolean serves(long routeVersion) {
    return profile.serves(routeVersion);
  }

  boolean isFifo() {
    return rules().fifo();
  }

  int maxInFlight() {
    return rules().maxInFlight();
  }

  Rules.@Nullable DeadLetter deadLetter() {
    return rules().deadLetter();
  }

  boolean isRedriving() {
    return profile.activeRedrive() != null;
  }

  /** Whether it has been thrown away, and so no longer follows the stores. */
  boolean isDiscarded() {
    return discarded;
  }

  /** Whether the message is sure to have no record. */
  boolean isUntouched(long sequence) {
    return sequence > visible.tailAfter();
  }

  boolean isVisible(long sequence) {
    return visible.contains(sequence);
  }

  /** The lowest that is not below {@code from}. It may be one that has not been sent yet. */
  long nextVisible(long from) {
    return visible.next(from);
  }

  long visibleCount() {
    return visible.count(lastSequence());
  }

  long inFlightCount() {
    return inFlight.count();
  }

  /**
   * Fills the list with up to {@code max} messages to deliver. The caller reserves or offers all.
   */
  void pick(int max, LongList picked) {
    picked.clear();
    picked.addAll(order.pick(max));
    if (isFifo()) recharge();
  }

  /** Whether the last pick stopped looking to keep its turn short, so that more may be found. */
  boolean hasMoreToSearch() {
    return order.hasMoreToSearch();
  }

  /** Whether the message may be delivered now, with these others ahead of it in the same reply. */
  boolean mayFollow(long sequence, long tag, LongList ahead) {
    return order.mayFollow(sequence, tag, ahead);
  }

  /** The message was picked and not reserved, and can be picked again. */
  void offer(long sequence) {
    order.offered(sequence);
  }

  /** Fills the list with the messages that a receive attempt may hold, in rising order. */
  void heldBy(long attempt, LongList found) {
    found.clear();
    found.addAll(attempts.of(attempt));
  }

  long floor() {
    return floor;
  }

  long lastSequence() {
    return stores.stream().last(subject);
  }

  Visible visible() {
    return visible;
  }

  InFlight inFlight() {
    return inFlight;
  }

  Attempts attempts() {
    return attempts;
  }

  Order order() {
    return order;
  }

  Chores chores() {
    return chores;
  }

  QueueMemory.Charge charge() {
    return charge;
  }

  /**
   * Charges the tenant for what the view takes now, and for what the claims under way will add. One
   * message in flight, or one claim, is part of a queue's fixed cost.
   */
  void recharge() {
    if (discarded) return;
    charge.set(
        visible.heapBytes()
            + inFlight.heapBytes()
            + attempts.heapBytes()
            + order.heapBytes()
            + chores.finished.heapBytes()
            + (delayed == null ? 0 : delayed.heapBytes())
            + (departures == null ? 0 : departures.heapBytes())
            + Math.max(0, reservedCount - 1L) * CLAIM_BYTES);
  }

  void discard() {
    discarded = true;
    charge.set(0);
  }

  /** Null if no move is under way. */
  @Nullable Departures departures() {
    return departures;
  }

  /** The lowest message on the move that is not below {@code from}. */
  long nextDeparture(long from) {
    return departures == null ? SequenceSet.NONE : departures.next(from);
  }

  boolean isDelayed(long sequence) {
    return delayed != null && delayed.contains(sequence);
  }

  boolean hasDelayed() {
    return delayed != null;
  }

  long delayedCount() {
    return delayed == null ? 0 : delayed.count();
  }

  /** Null if the message is gone. */
  Message.@Nullable State stateOf(long sequence) {
    if (visible.contains(sequence)) return Message.State.VISIBLE;
    if (inFlight.contains(sequence)) return Message.State.IN_FLIGHT;
    return isDelayed(sequence) ? Message.State.DELAYED : null;
  }

  /** The oldest message that is not gone. It may be one that has not been sent yet. */
  long oldest() {
    long oldest = Math.min(visible.next(1), inFlight.first());
    return delayed == null ? oldest : Math.min(oldest, delayed.first());
  }

  /** How long until time alone may make a message visible, or {@link Long#MAX_VALUE}. */
  long millisUntilTimed() {
    long lapse =
        inFlight.count() == 0
            ? Long.MAX_VALUE
            : millisUntil(inFlight.nextDueMillis(), stores.stateMillis());
    if (delayed == null) return lapse;
    return Math.min(lapse, millisUntil(delayed.nextDueMillis(), stores.streamMillis()));
  }

  /** Lets leases lapse and delays end. Only a leader may go by more than the applied time. */
  void catchUpWithTime() {
    boolean leads = stores.isLeader();
    if (inFlight.count() > 0) {
      long stateMillis =
          leads ? stores.stateMillis() : stores.state().replica().appliedTimeMillis();

      inFlight.removeDue(
          stateMillis,
          sequence -> {
            show(sequence);
            var lease = Invariant.present(stores.lease(subject, sequence), "a lapsed lease");
            order.changed(sequence, lease.history().tag());
            if (leads) stores.mishaps().lapsedLeases.count(subject);
          });
    }
    if (delayed != null) {
      delayed.removeDue(
          leads ? stores.streamMillis() : stores.stream().replica().appliedTimeMillis(),
          this::show);
      if (delayed.count() == 0) delayed = null;
    }
  }

  boolean isReserved(long sequence) {
    return reservedCount > 0 && reservations.contains(reservationBase + sequence);
  }

  int reservedCount() {
    return reservedCount;
  }

  /** Keeps the message from being picked, so that this leader's writes do not race each other. */
  void reserve(long sequence) {
    if (reservations.add(reservationBase + sequence) && ++reservedCount > 1) recharge();
  }

  void unreserve(long sequence) {
    if (!reservations.remove(reservationBase + sequence)) return;
    if (--reservedCount > 0) recharge();
    if (visible.contains(sequence)) order.offered(sequence);
  }

  void onProfile(Profile next) {
    profile = next;
  }

  void onAppended(long sequence, long timeMillis, long tag) {
    int delaySeconds = Tag.delaySeconds(tag);
    if (delaySeconds == 0 || !visible.contains(sequence)) return;
    visible.remove(sequence);
    if (delayed == null) delayed = new Delayed(stores, subject);
    delayed.add(sequence, timeMillis + delaySeconds * 1000L);
    recharge();
  }

  void onWritten(long sequence, @Nullable Revisioned before, Revisioned after) {
    follow(sequence, before, after);
    recharge();
  }

  private void follow(long sequence, @Nullable Revisioned before, Revisioned after) {
    var left = before == null ? null : leave(sequence, before);
    visible.remove(sequence);
    switch (MessageState.of(after)) {
      case Leased lease when sequence <= floor -> chores.closed(lease.claimedMillis());
      case Leased lease -> {
        inFlight.add(sequence, lease.untilMillis());
        // Without its attempt a lease is not replayed, and its message waits for the timeout.
        if (attempts.hasFreePlace() || charge.isWithinShare(QueueMemory.Margin.WIDE))
          attempts.add(lease.attempt(), sequence);
        tookOff(sequence, lease.history().tag());
      }
      case Moving move -> {
        if (departures == null) departures = new Departures();
        departures.add(move.target(), after.revision(), sequence);
        if (sequence <= floor) return;
        inFlight.add(sequence, TimedSet.NEVER);
        tookOff(sequence, move.history().tag());
      }
      case Finished finished -> {
        inFlight.remove(sequence);
        chores.finished(sequence, finished.finishedMillis());
        if (left != null) {
          // A stream that is behind reports a delay after the lease that followed it has lapsed.
          if (delayed != null) delayed.remove(sequence);
          order.finished(sequence, left.tag());
        }
      }
    }
  }

  void onFloorRaised(long to) {
    boolean closesMessages = oldest() <= to;
    floor = to;
    visible.removeThrough(to);
    if (!closesMessages) return;
    inFlight.removeThrough(to);
    attempts.removeThrough(to);
    if (delayed != null) delayed.removeThrough(to);
    order.closedThrough(to);
    chores.closed(stores.state().replica().appliedTimeMillis());
    recharge();
  }

  private @Nullable History leave(long sequence, Revisioned record) {
    return switch (MessageState.of(record)) {
      case Leased lease -> {
        attempts.remove(lease.attempt(), sequence);
        yield lease.history();
      }
      case Moving move -> {
        if (departures != null) departures.remove(move.target(), record.revision(), sequence);
        if (departures != null && departures.isEmpty()) departures = null;
        yield move.history();
      }
      case Finished _ ->
          throw Invariant.broken("finished message %d of subject %d changed", sequence, subject);
    };
  }

  private void tookOff(long sequence, long tag) {
    if (delayed != null) delayed.remove(sequence);
    order.changed(sequence, tag);
  }

  private void show(long sequence) {
    visible.add(sequence);
    order.offered(sequence);
  }

  static long millisUntil(long dueMillis, long nowMillis) {
    return dueMillis == Long.MAX_VALUE ? Long.MAX_VALUE : Math.max(0, dueMillis - nowMillis);
  }
}
