package com.tidewell.tideq.queue;

import static com.tidewell.tideq.queue.SequenceSet.NONE;

import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.base.Invariant;
import it.unimi.dsi.fastutil.longs.LongList;
import org.jspecify.annotations.Nullable;

/**
 * What one replica knows of one queue, arranged for quick decisions. It is derived from the two
 * stores and follows only what they have committed; reservations are its one thought of its own. A
 * standard queue with a few live messages is this one object, and a call touches no other.
 *
 * <p>Invariant, while the stores are consistent: each message above the floor is visible, in
 * flight, delayed or finished, and just one of these. Every update adds to a set or removes from
 * one, so the view comes right in whichever order the two stores report.
 */
final class QueueView extends MessageWindow {
  /** The most that one claim usually adds to a view. */
  private static final int CLAIM_BYTES = Attempts.ENTRY_BYTES + GroupOrder.GROUP_BYTES;

  /** Whether the queue is in the agenda's line of those that have just changed. */
  boolean inLine;

  /** No message outlives its retention before this time of the stream's. */
  long expiryMillis;

  /** When to look for records to retire, in the state group's time. */
  long retireMillis;

  /** Null unless receives wait here. */
  WaitingRooms.@Nullable Room room;

  private final ViewContext context;
  private final long subject;
  private final Chores chores = new Chores();

  /** Null for a standard queue, where the oldest visible message comes first. */
  private final @Nullable GroupOrder groups;

  private long floor;
  private boolean discarded;

  private Profile profile;

  // Copies of what every call wants from the profile.
  private long version;
  private int maxInFlight;
  private Rules.@Nullable DeadLetter deadLetter;
  private boolean dropped;
  private boolean redriving;

  /** Every visible message below this is reserved, so that a pick need not step over them. */
  private long pickFrom = 1;

  /** Bit n stands for the message n after {@link #reservedFrom}. */
  private long reservedBits;

  private long reservedFrom;

  /** How many more reservations are in the shard's {@link Reservations}, and under which number. */
  private int reservedElsewhere;

  private final long reservationsId;

  /** How many messages have one or more. */
  private int reservedCount;

  private QueueMemory.@Nullable Charge charge;
  private boolean charged;
  private long waitingBytes;

  QueueView(ViewContext context, long subject, Profile profile) {
    this.context = context;
    this.subject = subject;
    this.profile = profile;
    this.reservationsId = context.reservations.newView();
    this.groups = profile.rules().fifo() ? new GroupOrder(this, context.stores.stream()) : null;
    onProfile(profile);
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
    return !dropped && routeVersion >= version;
  }

  boolean isFifo() {
    return groups != null;
  }

  int maxInFlight() {
    return maxInFlight;
  }

  Rules.@Nullable DeadLetter deadLetter() {
    return deadLetter;
  }

  boolean isDropped() {
    return dropped;
  }

  boolean isRedriving() {
    return redriving;
  }

  /** Whether it has been thrown away, and so no longer follows the stores. */
  boolean isDiscarded() {
    return discarded;
  }

  long floor() {
    return floor;
  }

  long lastSequence() {
    return context.stores.stream().last(subject);
  }

  long visibleCount() {
    return visibleCount(lastSequence());
  }

  Chores chores() {
    return chores;
  }

  void retireBy(long millis) {
    retireMillis = Math.min(retireMillis, millis);
  }

  /** Null if no move is under way. */
  @Nullable Departures departures() {
    var overflow = overflow();
    return overflow == null ? null : overflow.departures;
  }

  /** The lowest message on the move that is not below {@code from}. */
  long nextDeparture(long from) {
    var departures = departures();
    return departures == null ? NONE : departures.next(from);
  }

  boolean isDelayed(long sequence) {
    var delayed = delayed();
    return delayed != null && delayed.contains(sequence);
  }

  long delayedCount() {
    var delayed = delayed();
    return delayed == null ? 0 : delayed.count();
  }

  /** Null if the message is gone. */
  Message.@Nullable State stateOf(long sequence) {
    if (isVisible(sequence)) return Message.State.VISIBLE;
    if (isInFlight(sequence)) return Message.State.IN_FLIGHT;
    return isDelayed(sequence) ? Message.State.DELAYED : null;
  }

  /** Fills the list with the messages that a receive attempt may hold, in rising order. */
  void heldBy(long attempt, LongList found) {
    found.clear();
    if (attempt == 0) return;
    var overflow = overflow();
    if (overflow != null) overflow.attempts.find(attempt, found);
    for (long live = nextLiveInWindow(0); live != NONE; live = nextLiveInWindow(live + 1)) {
      var record = context.read(subject, live);
      if (record.isLeased() && record.attempt() == attempt) found.add(live);
    }
  }

  /**
   * Fills the list with up to {@code max} messages to deliver. The caller reserves or offers all.
   */
  void pick(int max, LongList picked) {
    picked.clear();
    if (groups != null) {
      groups.pick(max, picked);
      recharge();
      return;
    }
    long last = lastSequence();
    while (picked.size() < max) {
      long sequence = nextVisible(pickFrom);
      if (sequence > last) break;
      if (!isReserved(sequence)) picked.add(sequence);
      pickFrom = sequence + 1;
    }
  }

  /** Whether the last pick stopped looking to keep its turn short, so that more may be found. */
  boolean hasMoreToSearch() {
    return groups != null && groups.hasMoreToSearch();
  }

  /** Whether the message may be delivered now, with these others ahead of it in the same reply. */
  boolean mayFollow(long sequence, long tag, LongList ahead) {
    return groups == null || groups.mayFollow(sequence, tag, ahead);
  }

  /** The message can be picked again. */
  void offer(long sequence) {
    pickFrom = Math.min(pickFrom, sequence);
  }

  boolean isReserved(long sequence) {
    return (reservedBits & reservedBitOf(sequence)) != 0
        || (reservedElsewhere > 0 && context.reservations.contains(reservationsId, sequence));
  }

  int reservedCount() {
    return reservedCount;
  }

  /** Keeps the message from being picked, so that this leader's writes do not race each other. */
  void reserve(long sequence) {
    if (!isReserved(sequence)) reservedCount++;
    if (reservedBits == 0) reservedFrom = sequence - Long.SIZE / 2;
    long freeBit = reservedBitOf(sequence) & ~reservedBits;
    reservedBits |= freeBit;
    if (freeBit == 0) {
      context.reservations.add(reservationsId, sequence);
      reservedElsewhere++;
    }
    recharge();
  }

  void unreserve(long sequence) {
    long heldBit = reservedBitOf(sequence) & reservedBits;
    reservedBits &= ~heldBit;
    if (heldBit == 0) {
      Invariant.check(
          context.reservations.remove(reservationsId, sequence), "a message was not reserved");
      reservedElsewhere--;
    }
    if (isReserved(sequence)) return;
    reservedCount--;
    recharge();
    if (isVisible(sequence)) offer(sequence);
  }

  QueueMemory.Charge charge() {
    if (charge == null) charge = context.memory.newCharge(subject);
    return charge;
  }

  boolean isCharged() {
    return charged;
  }

  /** Sets what the receives that wait here take. */
  void chargeWaiting(long bytes) {
    waitingBytes = bytes;
    recharge();
  }

  /**
   * Charges the tenant for what the view takes now, and for what the claims under way will add. The
   * window, or else one claim, is part of a queue's fixed cost.
   */
  void recharge() {
    var overflow = overflow();
    int freeClaims = overflow == null && groups == null ? Math.max(1, roomInWindow()) : 1;
    long bytes =
        waitingBytes
            + Math.max(0L, reservedCount - freeClaims) * CLAIM_BYTES
            + (overflow == null ? 0 : overflow.heapBytes())
            + (groups == null ? 0 : groups.heapBytes());
    setCharge(discarded ? 0 : bytes);
  }

  void discard() {
    discarded = true;
    setCharge(0);
  }

  /** How long until time alone may make a message visible, or {@link Long#MAX_VALUE}. */
  long millisUntilTimed() {
    long lapseMillis = nextLapseMillis();
    long lapse =
        lapseMillis == TimedSet.NEVER
            ? Long.MAX_VALUE
            : millisUntil(lapseMillis, context.stores.stateMillis());
    var delayed = delayed();
    if (delayed == null) return lapse;
    return Math.min(lapse, millisUntil(delayed.nextDueMillis(), context.stores.streamMillis()));
  }

  /** Lets leases lapse and delays end. Only a leader may go by more than the applied time. */
  void catchUpWithTime() {
    var stores = context.stores;
    long lapseMillis = nextLapseMillis();
    if (lapseMillis != TimedSet.NEVER) {
      long nowMillis =
          stores.isLeader() ? stores.stateMillis() : stores.state().replica().appliedTimeMillis();
      if (lapseMillis <= nowMillis) lapseLeases(nowMillis);
    }
    var overflow = overflow();
    if (overflow == null || overflow.delayed == null) return;
    overflow.delayed.removeDue(
        stores.isLeader() ? stores.streamMillis() : stores.stream().replica().appliedTimeMillis(),
        this::show);
    if (overflow.delayed.count() == 0) overflow.delayed = null;
  }

  void onProfile(Profile next) {
    profile = next;
    version = next.version();
    maxInFlight = next.rules().maxInFlight();
    deadLetter = next.rules().deadLetter();
    dropped = next.dropped();
    redriving = next.activeRedrive() != null;
  }

  void onAppended(long sequence, long timeMillis, long tag) {
    int delaySeconds = Tag.delaySeconds(tag);
    if (delaySeconds == 0 || !isVisible(sequence)) return;
    removeVisible(sequence);
    var overflow = ensureOverflow();
    if (overflow.delayed == null) overflow.delayed = new Delayed(context.stores, subject);
    overflow.delayed.add(sequence, timeMillis + delaySeconds * 1000L);
    recharge();
  }

  void onWritten(long sequence, MessageRecord before, MessageRecord after) {
    if (!before.isAbsent()) leave(sequence, before);
    removeVisible(sequence);
    if (after.isFinished()) finish(sequence, before, after.finishedMillis());
    else if (after.isMoving()) depart(sequence, after);
    else if (sequence > floor) takeOff(sequence, after);
    else retireBy(after.claimedMillis() + Chores.KEEP_FINISHED_MILLIS);
    recharge();
  }

  void onFloorRaised(long to) {
    boolean closesMessages = oldest() <= to;
    floor = to;
    if (!closesMessages) return;
    removeThrough(to);
    if (groups != null) groups.closedThrough(to);
    retireBy(context.stores.state().replica().appliedTimeMillis() + Chores.KEEP_FINISHED_MILLIS);
    recharge();
  }

  @Override
  Overflow newOverflow() {
    return new Overflow(new InFlight(context, subject));
  }

  @Override
  void spill(long sequence, boolean inFlight, Overflow into) {
    var record = context.read(subject, sequence);
    if (inFlight) into.inFlight.add(sequence, InFlight.deadlineMillis(record));
    else into.visible.add(sequence);
    noteAttempt(sequence, record, into);
  }

  private void leave(long sequence, MessageRecord record) {
    Invariant.check(
        !record.isFinished(), "finished message %d of subject %d changed", sequence, subject);
    var overflow = overflow();
    if (overflow == null) return;
    if (record.isLeased()) {
      if (!isInWindow(sequence)) overflow.attempts.remove(record.attempt(), sequence);
    } else if (overflow.departures != null) {
      overflow.departures.remove(record.target(), record.revision(), sequence);
      if (overflow.departures.isEmpty()) overflow.departures = null;
    }
  }

  private void finish(long sequence, MessageRecord before, long finishedMillis) {
    removeInFlight(sequence);
    addFinished(sequence);
    retireBy(finishedMillis + Chores.KEEP_FINISHED_MILLIS);
    if (before.isAbsent()) return;
    // A stream that is behind reports a delay after the lease that followed it has lapsed.
    removeDelayed(sequence);
    if (groups != null) groups.finished(sequence, before.tag());
  }

  private void depart(long sequence, MessageRecord move) {
    var overflow = ensureOverflow();
    if (overflow.departures == null) overflow.departures = new Departures();
    overflow.departures.add(move.target(), move.revision(), sequence);
    if (sequence > floor) takeOff(sequence, move);
  }

  private void takeOff(long sequence, MessageRecord record) {
    addInFlight(sequence, InFlight.deadlineMillis(record));
    if (!isInWindow(sequence)) noteAttempt(sequence, record, ensureOverflow());
    removeDelayed(sequence);
    if (groups != null) groups.changed(sequence, record.tag());
  }

  /** Without its attempt a lease is not replayed, and its message waits for the timeout. */
  private void noteAttempt(long sequence, MessageRecord record, Overflow overflow) {
    if (record.isLeased()
        && (overflow.attempts.hasFreePlace() || charge().isWithinShare(QueueMemory.Margin.WIDE)))
      overflow.attempts.add(record.attempt(), sequence);
  }

  private long nextLapseMillis() {
    var overflow = overflow();
    return Math.min(
        windowDueMillis(), overflow == null ? TimedSet.NEVER : overflow.inFlight.nextDueMillis());
  }

  private void lapseLeases(long nowMillis) {
    var overflow = overflow();
    if (overflow != null) overflow.inFlight.removeDue(nowMillis, this::lapsed);
    if (windowDueMillis() > nowMillis) return;
    long dueMillis = TimedSet.NEVER;
    for (long each = nextInFlightInWindow(0); each != NONE; each = nextInFlightInWindow(each + 1)) {
      long deadlineMillis = InFlight.deadlineMillis(context.read(subject, each));
      if (deadlineMillis > nowMillis) {
        dueMillis = Math.min(dueMillis, deadlineMillis);
      } else {
        removeInFlight(each);
        lapsed(each);
      }
    }
    setWindowDueMillis(dueMillis);
  }

  private void lapsed(long sequence) {
    show(sequence);
    if (groups != null) groups.changed(sequence, context.read(subject, sequence).tag());
    if (context.stores.isLeader()) context.stores.mishaps().lapsedLeases.count(subject);
  }

  private void show(long sequence) {
    addVisible(sequence);
    offer(sequence);
  }

  private @Nullable Delayed delayed() {
    var overflow = overflow();
    return overflow == null ? null : overflow.delayed;
  }

  private void removeDelayed(long sequence) {
    var delayed = delayed();
    if (delayed != null) delayed.remove(sequence);
  }

  /** 0 if the message is outside the word. */
  private long reservedBitOf(long sequence) {
    long offset = sequence - reservedFrom;
    return offset >= 0 && offset < Long.SIZE ? 1L << offset : 0;
  }

  private void setCharge(long bytes) {
    if (bytes == 0 && !charged) return;
    charged = bytes != 0;
    charge().set(bytes);
  }

  static long millisUntil(long dueMillis, long nowMillis) {
    return dueMillis == Long.MAX_VALUE ? Long.MAX_VALUE : Math.max(0, dueMillis - nowMillis);
  }
}
