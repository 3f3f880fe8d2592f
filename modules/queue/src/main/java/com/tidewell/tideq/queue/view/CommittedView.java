package com.tidewell.tideq.queue.view;

import static com.tidewell.tideq.queue.support.SequenceSet.NONE;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.api.Hidden;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.SleepTag;
import com.tidewell.tideq.queue.cleanup.SweepState;
import com.tidewell.tideq.queue.store.MessageRecord;
import com.tidewell.tideq.queue.store.Profile;
import com.tidewell.tideq.queue.store.Tag;
import com.tidewell.tideq.queue.support.TimedSet;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link QueueView} that follows what the two stores have committed, and the time.
 *
 * <p>Invariant, while the stores are consistent: each message above the floor is visible, in
 * flight, delayed, moved or finished, and just one of these. Every update adds to a set or removes
 * from one, so the view comes right in whichever order the two stores report.
 */
abstract class CommittedView extends MessageWindow {
  public final ViewContext context;
  final long subject;

  /** When to look for records to retire, in the state group's time. */
  public long retireMillis;

  private long floor;
  private Profile profile;

  // Copies of what every call wants from the profile.
  private long version;
  private long queueId;
  private int maxInFlight;
  private Rules.@Nullable DeadLetter deadLetter;
  private @Nullable Hidden taskStart;
  private boolean dropped;
  private boolean redriving;
  private boolean takesMoves;
  private boolean isTopic;

  private boolean behindTime;

  CommittedView(ViewContext context, long subject, Profile profile) {
    super(context.caps.window());
    this.context = context;
    this.subject = subject;
    this.profile = profile;
    onProfile(profile);
  }

  /** Null for a standard queue, and for a FIFO queue that does without it just now. */
  abstract @Nullable GroupOrder groups();

  /** The message's lease or delay has ended. */
  abstract void offerNewlyVisible(long sequence);

  /** Any message from that one on may have become free to pick. */
  abstract void offerAllFrom(long sequence);

  abstract QueueMemory.Charge charge();

  abstract void recharge();

  public long subject() {
    return subject;
  }

  public Profile profile() {
    return profile;
  }

  /** That of the last move task which had to leave some of this part's messages. */
  public @Nullable Hidden taskStart() {
    return taskStart;
  }

  public Rules rules() {
    return profile.rules();
  }

  public boolean serves(long routeQueueId, long routeVersion) {
    return !dropped
        && routeVersion >= version
        && (routeQueueId == queueId || routeQueueId == Queue.NO_ID || queueId == Queue.NO_ID);
  }

  public int maxInFlight() {
    return maxInFlight;
  }

  public Rules.@Nullable DeadLetter deadLetter() {
    return deadLetter;
  }

  public boolean isDropped() {
    return dropped;
  }

  public boolean isTopic() {
    return isTopic;
  }

  public boolean isRedriving() {
    return redriving;
  }

  /** Whether a message has ever been moved here, or is about to be. */
  public boolean takesMoves() {
    return takesMoves;
  }

  public long floor() {
    return floor;
  }

  public long lastSequence() {
    return context.stores.stream().last(subject);
  }

  public long visibleCount() {
    return visibleCount(lastSequence());
  }

  public void retireBy(long millis) {
    retireMillis = Math.min(retireMillis, millis);
  }

  /** Null if no move is under way. */
  public @Nullable Departures departures() {
    var overflow = overflow();
    return overflow == null ? null : overflow.departures;
  }

  /** The lowest message on the move that is not below {@code from}. */
  public long nextDeparture(long from) {
    var departures = departures();
    return departures == null ? NONE : departures.next(from);
  }

  /** Null if every move that has been made is settled. */
  public @Nullable Outbox outbox() {
    var overflow = overflow();
    return overflow == null ? null : overflow.outbox;
  }

  /** The lowest message not below {@code from} whose body a move needs, even under the floor. */
  public long nextKeptBody(long from) {
    var outbox = outbox();
    return Math.min(nextDeparture(from), outbox == null ? NONE : outbox.next(from));
  }

  /** How many of the messages in flight are on the move. */
  public long movingCount() {
    var departures = departures();
    return departures == null ? 0 : departures.countAbove(floor);
  }

  /** Keeps an exhausted message from being picked while the moves under way last. */
  public void putOffMove(long sequence, long tag) {
    Invariant.present(departures(), "a move under way").waiting.add(sequence);
    var groups = groups();
    if (groups != null) groups.changed(sequence, tag);
    recharge();
  }

  boolean isMovePutOff(long sequence) {
    var departures = departures();
    return departures != null && departures.waiting.contains(sequence);
  }

  /** Undoes every {@link #putOffMove}. */
  public void resumeMoves() {
    var departures = departures();
    if (departures == null || departures.waiting.isEmpty()) return;
    offerAllFrom(departures.waiting.first());
    departures.waiting.removeThrough(lastSequence());
    var groups = groups();
    if (groups != null) groups.rankAll();
  }

  boolean isDelayed(long sequence) {
    var delayed = delayed();
    return delayed != null && delayed.contains(sequence);
  }

  public long delayedThrough(long last) {
    var delayed = delayed();
    return delayed == null ? 0 : delayed.countThrough(last);
  }

  public long delayedCount() {
    var delayed = delayed();
    var sleepers = sleepers();
    return (delayed == null ? 0 : delayed.count())
        + (sleepers == null ? 0 : sleepers.countWaiting());
  }

  @Nullable Sleepers sleepers() {
    var overflow = overflow();
    return overflow == null ? null : overflow.sleepers;
  }

  @CanIgnoreReturnValue
  Sleepers ensureSleepers() {
    var overflow = ensureOverflow();
    if (overflow.sleepers == null) overflow.sleepers = new Sleepers(this);
    return overflow.sleepers;
  }

  public void dropSleepersIfNone() {
    var sleepers = sleepers();
    if (sleepers != null && sleepers.count() == 0) ensureOverflow().sleepers = null;
  }

  /** Whether a long delay has ended a while ago, and its message is still asleep. */
  public boolean hasLateSleepers() {
    var sleepers = sleepers();
    return sleepers != null && sleepers.areLate();
  }

  /**
   * When the retention began of the message that has had most of it, in the stream's time. {@link
   * SweepState#NEVER} if none has begun. It may be that of a message which has just gone.
   */
  public long oldestStartMillis() {
    long first = nextAwake(1);
    return first > lastSequence()
        ? SweepState.NEVER
        : context.stores.stream().sleep().firstStartMillis(subject, first - 1);
  }

  /** Null if the message is gone. */
  public Message.@Nullable State stateOf(long sequence) {
    if (isVisible(sequence)) return Message.State.VISIBLE;
    if (isInFlight(sequence)) return Message.State.IN_FLIGHT;
    var sleepers = sleepers();
    boolean isAsleep = sleepers != null && sleepers.contains(sequence);
    return isAsleep || isDelayed(sequence) ? Message.State.DELAYED : null;
  }

  /** Fills the list with the messages that a receive attempt may hold, in rising order. */
  public void heldBy(long attempt, LongList found) {
    found.clear();
    if (attempt == 0) return;
    var overflow = overflow();
    if (overflow != null) overflow.attempts.find(attempt, found);
    for (long live = nextLiveInWindow(0); live != NONE; live = nextLiveInWindow(live + 1)) {
      if (isHeldBy(attempt, live)) found.add(live);
    }
  }

  /** The lowest live message not below {@code from} that {@link #heldBy} could miss. */
  public long nextUnindexed(long from) {
    var overflow = overflow();
    if (overflow == null) return NONE;
    long next = Math.min(overflow.visible.next(from), overflow.inFlight.next(from));
    return next <= overflow.attempts.lastLeftOut() ? next : NONE;
  }

  public boolean isHeldBy(long attempt, long sequence) {
    var record = context.read(subject, sequence);
    return record.isLeased() && record.attempt() == attempt;
  }

  /** How long until time alone may make a message visible, or {@link Long#MAX_VALUE}. */
  public long millisUntilTimed() {
    long lapseMillis = nextLapseMillis();
    long lapse =
        lapseMillis == TimedSet.NEVER
            ? Long.MAX_VALUE
            : millisUntil(lapseMillis, context.stores.stateMillis());
    var delayed = delayed();
    if (delayed == null) return lapse;
    return Math.min(lapse, millisUntil(delayed.nextDueMillis(), context.stores.streamMillis()));
  }

  /** Whether the last {@link #catchUpWithTime} left some that are due, to keep its turn short. */
  public boolean isBehindTime() {
    return behindTime;
  }

  /** Lets leases lapse and delays end. Only a leader may go by more than the applied time. */
  public void catchUpWithTime() {
    behindTime = false;
    var stores = context.stores;
    long lapseMillis = nextLapseMillis();
    if (lapseMillis != TimedSet.NEVER) {
      long nowMillis =
          stores.isLeader() ? stores.stateMillis() : stores.state().replica().appliedTimeMillis();
      if (lapseMillis <= nowMillis) lapseLeases(nowMillis);
    }
    var overflow = overflow();
    if (overflow == null || overflow.delayed == null) return;
    long streamMillis =
        stores.isLeader() ? stores.streamMillis() : stores.stream().replica().appliedTimeMillis();
    behindTime |=
        !overflow.delayed.removeDue(streamMillis, context.dueBlocks::tryTake, this::ripened);
    if (overflow.delayed.count() == 0) overflow.delayed = null;
  }

  final void onProfile(Profile next) {
    profile = next;
    version = next.version();
    queueId = next.owner() == null ? Queue.NO_ID : next.owner().id();
    maxInFlight = next.rules().maxInFlight();
    if (!Objects.equals(deadLetter, next.rules().deadLetter())) resumeMoves();
    deadLetter = next.rules().deadLetter();
    dropped = next.dropped();
    isTopic = next.isTopic();
    takesMoves = next.arrivalsFrom() != 0;
    redriving = next.tasks().hasActive();
    taskStart = next.tasks().lastStart();
  }

  void onAppended(long sequence, long timeMillis, long tag) {
    if (SleepTag.isAsleep(tag)) {
      ensureSleepers().added(timeMillis, tag);
      removeVisible(sequence);
      recharge();
    }
    int delaySeconds = Tag.delaySeconds(tag);
    if (delaySeconds == 0 || !isVisible(sequence)) return;
    delay(sequence, timeMillis + delaySeconds * 1000L);
  }

  private void delay(long sequence, long untilMillis) {
    var overflow = ensureOverflow();
    removeVisible(sequence);
    if (overflow.delayed == null) overflow.delayed = new Delayed(context, subject);
    overflow.delayed.add(sequence, untilMillis);
    recharge();
  }

  /** A state store that is ahead may already say what became of the message. */
  void onWoke(long sequence) {
    if (sequence <= floor || isInFlight(sequence)) return;
    var record = context.read(subject, sequence);
    if (record.isAbsent() ? !context.stores.isRetired(subject, sequence) : record.isLeased())
      showOrDelay(sequence);
  }

  void onWritten(long sequence, MessageRecord before, MessageRecord after) {
    if (!before.isAbsent()) leave(sequence, before);
    removeVisible(sequence);
    if (after.isFinished()) finish(sequence, before, after.finishedMillis());
    else if (after.isMoving()) depart(sequence, after);
    else if (after.isMoved()) keep(sequence, after);
    else if (sequence > floor) takeOff(sequence, after);
    else close(sequence, before, after);
    recharge();
  }

  public void onFloorRaised(long to) {
    boolean closesMessages = oldest() <= to;
    floor = to;
    if (!closesMessages) return;
    removeThrough(to);
    var groups = groups();
    if (groups != null) groups.closedThrough(to);
    retireBy(
        context.stores.state().replica().appliedTimeMillis() + SweepState.KEEP_FINISHED_MILLIS);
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
    } else if (record.isMoved()) {
      if (overflow.outbox != null) overflow.outbox.remove(sequence, record);
      if (overflow.outbox != null && overflow.outbox.isEmpty()) overflow.outbox = null;
    } else if (overflow.departures != null) {
      overflow.departures.remove(record.target(), record.revision(), sequence);
      if (overflow.departures.isEmpty()) {
        resumeMoves();
        overflow.departures = null;
      }
    }
  }

  private void finish(long sequence, MessageRecord before, long finishedMillis) {
    removeInFlight(sequence);
    addFinished(sequence);
    retireBy(finishedMillis + SweepState.KEEP_FINISHED_MILLIS);
    if (before.isAbsent()) removeDelayed(sequence);
    var groups = groups();
    if (!before.isAbsent()) {
      noteGone(sequence, before);
    } else if (groups != null) {
      // Its group may know it from a search, though a stream that is ahead has released its tag.
      var entry = context.stores.entry(subject, sequence);
      if (entry != null) groups.remove(sequence, entry.tag());
      else groups.removeUntagged(sequence);
    }
  }

  private void keep(long sequence, MessageRecord moved) {
    var overflow = ensureOverflow();
    if (overflow.outbox == null) overflow.outbox = new Outbox();
    overflow.outbox.add(sequence, moved);
    removeInFlight(sequence);
    noteGone(sequence, moved);
  }

  private void noteGone(long sequence, MessageRecord record) {
    // A stream that is behind reports a delay after the lease that followed it has lapsed.
    removeDelayed(sequence);
    var groups = groups();
    if (groups == null) return;
    if (record.wasPicked()) groups.finished(sequence, record.tag());
    else groups.remove(sequence, record.tag());
  }

  /** A lease under the floor. The sweeper may have passed over it while it was pinned. */
  private void close(long sequence, MessageRecord before, MessageRecord lease) {
    if (before.isPinned()) addFinished(sequence);
    retireBy(lease.claimedMillis() + SweepState.KEEP_FINISHED_MILLIS);
  }

  private void depart(long sequence, MessageRecord move) {
    var overflow = ensureOverflow();
    if (overflow.departures == null) overflow.departures = new Departures();
    overflow.departures.add(move.target(), move.revision(), sequence, move.isOfTask());
    if (sequence > floor) takeOff(sequence, move);
  }

  private void takeOff(long sequence, MessageRecord record) {
    addInFlight(sequence, InFlight.deadlineMillis(record));
    if (!isInWindow(sequence)) noteAttempt(sequence, record, ensureOverflow());
    removeDelayed(sequence);
    var groups = groups();
    if (groups != null) groups.changed(sequence, record.tag());
  }

  /** Without its attempt a lease is not replayed, and its message waits for the timeout. */
  private void noteAttempt(long sequence, MessageRecord record, Overflow overflow) {
    if (!record.isLeased()) return;
    long untilMillis = record.claimedMillis() + ReceiveAttempts.REPLAY_MILLIS;
    if (untilMillis >= context.stores.state().replica().appliedTimeMillis()
        && (overflow.attempts.hasFreePlace() || charge().isWithinShare(QueueMemory.Margin.WIDE)))
      overflow.attempts.add(record.attempt(), sequence, untilMillis);
    else overflow.attempts.leaveOut(sequence);
  }

  private long nextLapseMillis() {
    var overflow = overflow();
    return Math.min(
        windowDueMillis(), overflow == null ? TimedSet.NEVER : overflow.inFlight.nextDueMillis());
  }

  private void lapseLeases(long nowMillis) {
    var overflow = overflow();
    if (overflow != null)
      behindTime |=
          !overflow.inFlight.removeDue(nowMillis, context.dueBlocks::tryTake, this::lapsed);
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
    showOrDelay(sequence);
    var groups = groups();
    if (groups != null) groups.changed(sequence, context.read(subject, sequence).tag());
    if (context.stores.isLeader()) context.stores.mishaps().lapsedLeases.count(subject);
  }

  private void ripened(long sequence) {
    show(sequence);
    var groups = groups();
    if (groups != null) groups.ripened(sequence);
  }

  /** A message can be redriven by its ID during its delay, and come back. */
  private void showOrDelay(long sequence) {
    var stores = context.stores;
    boolean hasHadDelays = profile.delaysFrom() != 0 || profile.takenSleeper() != 0;
    var entry =
        hasHadDelays && context.read(subject, sequence).isBackUnreceived()
            ? stores.entry(subject, sequence)
            : null;
    long untilMillis = entry == null ? 0 : entry.timeMillis() + Tag.delayMillis(entry.tag());
    if (untilMillis > stores.stream().replica().appliedTimeMillis()) {
      delay(sequence, untilMillis);
    } else {
      removeDelayed(sequence);
      show(sequence);
    }
  }

  private void show(long sequence) {
    addVisible(sequence);
    offerNewlyVisible(sequence);
  }

  private @Nullable Delayed delayed() {
    var overflow = overflow();
    return overflow == null ? null : overflow.delayed;
  }

  private void removeDelayed(long sequence) {
    var delayed = delayed();
    if (delayed == null || !delayed.contains(sequence)) return;
    delayed.remove(sequence);
    var groups = groups();
    if (groups != null) groups.delayEnded(sequence);
  }

  public static long millisUntil(long dueMillis, long nowMillis) {
    return dueMillis == Long.MAX_VALUE ? Long.MAX_VALUE : Math.max(0, dueMillis - nowMillis);
  }
}
