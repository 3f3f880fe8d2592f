package com.tidewell.tideq.queue.lease;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.CallHead;
import com.tidewell.tideq.api.MessagesFrame;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.ReceiveFrame;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.queue.call.Operation;
import com.tidewell.tideq.queue.support.TimerHeap;
import com.tidewell.tideq.queue.view.QueueView;
import com.tidewell.tideq.queue.view.ReceiveAttempts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One receive, from its arrival until it has messages for a {@link Delivery} or has waited long
 * enough. This object is all that the engine keeps for a long poll.
 */
final class Receive extends Operation implements TimerHeap.Entry, Runnable {
  /** How often one turn picks again because all that it picked went to the dead-letter queue. */
  private static final int PICKS_PER_TURN = 8;

  /** The same for messages whose moves are put off, which costs far less. */
  private static final int PUT_OFF_PER_TURN = 1024;

  private static final long OVERTIME_STEP_MILLIS = 2;

  /** Long waits end together, a little late, and so share their barriers, writes and wake-ups. */
  private static final long LONG_WAIT_MILLIS = 4_000;

  private static final Encodable NO_MESSAGES = out -> MessagesFrame.begin(out, 0, 0);

  // Its place while it waits, which WaitingRooms keeps.
  WaitingRooms.@Nullable Room room;
  @Nullable Receive previous;
  @Nullable Receive next;
  private @Nullable Leases leases;
  private int timerIndex = TimerHeap.NOT_SET;

  private int max;
  private int visibilitySeconds;
  private int allowanceBytes;
  private boolean takesFewer;
  private boolean replay;
  private boolean hurried;
  private boolean waits;
  private long attempt;
  private long waitUntilMillis;
  // Its Recipient, which it lacks if these IDs are null.
  private @Nullable Bytes keyIds;
  private long account;
  private boolean isWary;

  /** Null until it has met a message that its recipient could not read. */
  private @Nullable PassedOver passedOver;

  private boolean searching;
  private long lastMoved;

  /** The view's {@link QueueView#sortedAsOfMillis} at its last try. */
  private long sortedAsOfMillis;

  /** When it first found nothing after a barrier, or {@link SieveWaits#NONE}. */
  private long emptySinceMillis;

  /** Whether its pick has stopped at a message that needs the catalog's word on its target. */
  private boolean mustAsk;

  /** That word, which counts for one pick. */
  private @Nullable Part confirmedTarget;

  Receive read(Leases of, CallHead head, ReceiveFrame.Reader rest, long nowMillis) {
    leases = of;
    visibilitySeconds = rest.visibilitySeconds();
    keyIds = rest.keyIds();
    account = rest.account();
    isWary = rest.isWary();
    max = head.count();
    allowanceBytes = head.allowanceBytes();
    takesFewer = head.takesFewer();
    replay = head.isReplay();
    hurried = head.isHurried();
    waits = head.waitMillis() > 0;
    attempt = head.attempt();
    waitUntilMillis = nowMillis + head.waitMillis();
    searching = false;
    sortedAsOfMillis = QueueView.ALL_SORTED;
    lastMoved = 0;
    confirmedTarget = null;
    return this;
  }

  Leases leases() {
    return Invariant.present(leases, "the shard of a call");
  }

  int visibilitySeconds() {
    return visibilitySeconds;
  }

  int allowanceBytes() {
    return allowanceBytes;
  }

  boolean takesFewer() {
    return takesFewer;
  }

  /** Whether it is a long poll. */
  boolean waits() {
    return waits;
  }

  long attempt() {
    return attempt;
  }

  @Nullable Bytes keyIds() {
    return keyIds;
  }

  long account() {
    return account;
  }

  boolean isWary() {
    return isWary;
  }

  PassedOver passedOver(Refusal reason) {
    if (passedOver == null) passedOver = new PassedOver(reason);
    return passedOver;
  }

  boolean hasGivenUp() {
    return passedOver != null && passedOver.hasGivenUp();
  }

  boolean isWatch() {
    return max == 0;
  }

  /** Whether its last try gave up to keep the turn short. */
  boolean isSearching() {
    return searching || sortedAsOfMillis != QueueView.ALL_SORTED;
  }

  @Override
  public void start() {
    emptySinceMillis = leases().waitingRooms.sieveWaits.take(subject(), attempt, nowMillis());
    if (leases().bodyBytes.isSpent()) refuse(Refusal.OVERLOADED);
    else if (replay) awaitEarlierClaims(this::enter);
    else enter();
  }

  @Override
  public void entered(QueueView view) {
    if (!tryToClaim(view) && (isPastShare(view) || !tryToWait(view))) confirmBoth();
  }

  @Override
  public void confirmed(QueueView view) {
    if (tryToClaim(view)) return;
    emptySinceMillis = Math.min(emptySinceMillis, nowMillis());
    if (passedOver != null) {
      // One that has moved a dead letter has had an effect, which its router must know.
      if (lastMoved == 0 && !passedOver.awaitsAnotherLeader()) refuse(passedOver.reason());
      else retry();
    } else if (isPastShare(view)) {
      refuse(Refusal.MEMORY_SHARE_SPENT);
    } else if (!tryToWait(view)) {
      boolean full = view.inFlightCount() >= view.maxInFlight();
      if (full && !view.isFifo() && !waits) refuse(Refusal.TOO_MANY_IN_FLIGHT);
      else if (mayMissAMessage(view)) retryAndKeepWaiting();
      else reply(NO_MESSAGES);
    }
  }

  private void retryAndKeepWaiting() {
    if (awaitsTheSieve())
      leases().waitingRooms.sieveWaits.keep(subject(), attempt, emptySinceMillis, nowMillis());
    retry();
  }

  /** Starts over in a task of its own, with every check. */
  void resumeSoon() {
    hold();
    core().stores().loop().execute(this);
  }

  /** The task of {@link #resumeSoon}. */
  @Override
  public void run() {
    enter();
    release();
  }

  /** Its wait is over. */
  @Override
  public void due() {
    leases().waitingRooms.leave(this);
    hold();
    run();
  }

  @Override
  public int timerIndex() {
    return timerIndex;
  }

  @Override
  public void setTimerIndex(int index) {
    timerIndex = index;
  }

  @Override
  public void cancel() {
    leases().waitingRooms.leave(this);
    super.cancel();
  }

  @Override
  public void recycle() {
    Invariant.check(room == null, "a receive has ended in its waiting room");
    if (passedOver != null) passedOver.release();
    passedOver = null;
    var work = leases().work;
    leases = null;
    work.receives.giveBack(this);
  }

  /**
   * Returns whether it has found messages. It has then left its waiting room, and may have ended.
   * If their claims fail, or it must first ask about them, it comes back by itself.
   */
  boolean tryToClaim(QueueView view) {
    view.catchUpWithTime();
    if (isWatch()) return tryToNotify(view);
    leases().offers.end(attempt);
    if (hasGivenUp()) return false;
    var delivery = leases().work.deliveries.take().begin(this, view);
    if (replay) findReplays(view, delivery);
    searching = false;
    sortedAsOfMillis = QueueView.ALL_SORTED;
    mustAsk = false;
    if (delivery.size() == 0) pick(view, delivery);
    confirmedTarget = null;
    if (delivery.size() == 0) {
      boolean asks = mustAsk;
      if (asks) askForTarget();
      delivery.end();
      return asks;
    }
    leases().waitingRooms.leave(this);
    delivery.claim();
    return true;
  }

  /** The answer says nothing that a client sees, so it needs no barrier. */
  private boolean tryToNotify(QueueView view) {
    if (roomInFlight(view) <= 0 || !view.hasFree(leases().work.picked)) return false;
    leases().waitingRooms.leave(this);
    reply(NO_MESSAGES);
    return true;
  }

  /**
   * One lease takes no memory, so a tenant past its share can still empty a queue. Moves do not
   * count as that one, since no worker can end them.
   */
  private long roomInFlight(QueueView view) {
    long most = view.maxInFlight();
    if (!core().admission().mayGrow(view)) most = Math.min(most, 1 + view.movingCount());
    return most - taken(view);
  }

  private static long taken(QueueView view) {
    return view.inFlightCount() + view.reservedCount();
  }

  /** A receive that has moved a dead letter has had an effect, and so is not refused. */
  private boolean isPastShare(QueueView view) {
    if (lastMoved != 0 || core().admission().mayGrow(view)) return false;
    boolean heldBack = taken(view) > 0 && view.nextVisible(1) <= view.lastSequence();
    return heldBack || (waitUntilMillis > nowMillis() && leases().waitingRooms.isOccupied(view));
  }

  private void findReplays(QueueView view, Delivery delivery) {
    var work = leases().work;
    long earliestMillis = core().stores().stateMillis() - ReceiveAttempts.REPLAY_MILLIS;
    view.heldBy(attempt, work.picked);
    if (work.picked.isEmpty()) return;

    var held = new ArrayList<Claim>();
    for (int i = 0; i < work.picked.size(); i++) {
      var claim = work.claims.take();
      if (claim.load(core().stores(), view, work.picked.getLong(i))
          && claim.record.isLeased()
          && claim.record.attempt() == attempt
          && claim.record.claimedMillis() >= earliestMillis) {
        held.add(claim);
      } else {
        work.claims.giveBack(claim);
      }
    }
    // In any other order than the first answer's, a limit on its size could cut it sooner.
    held.sort(Comparator.comparingLong(claim -> claim.record.claim()));
    for (var claim : held) {
      if (delivery.size() < max && delivery.mayAdd(claim)) delivery.addReplay(claim);
      else work.claims.giveBack(claim);
    }
  }

  private void pick(QueueView view, Delivery delivery) {
    var picked = leases().work.picked;
    boolean mayMove = view.departures() == null || core().admission().mayGrow(view);
    if (mayMove) view.resumeMoves();
    for (int round = 0; round < (mayMove ? PICKS_PER_TURN : PUT_OFF_PER_TURN); round++) {
      long wanted = Math.min(max, roomInFlight(view));
      if (wanted <= 0) return;
      view.pick((int) wanted, picked);
      for (int i = 0; i < picked.size(); i++) consider(view, picked.getLong(i), delivery);
      if (mayMove) moveExhausted(view);
      else putOffExhausted(view);
      if (picked.isEmpty() || mustAsk || delivery.size() > 0) {
        searching = picked.isEmpty() && view.hasMoreToSearch();
        if (picked.isEmpty()) sortedAsOfMillis = view.sortedAsOfMillis();
        return;
      }
    }
    searching = true;
  }

  private void consider(QueueView view, long sequence, Delivery delivery) {
    var claims = leases().work.claims;
    var claim = claims.take();
    if (!claim.load(core().stores(), view, sequence)) {
      delivery.setAside(sequence);
      claims.giveBack(claim);
      return;
    }
    var deadLetter = view.deadLetter();
    boolean isExhausted =
        deadLetter != null && claim.record.receives() >= deadLetter.maxReceiveCount();
    if (isExhausted && leases().exhausted.mayTake(target(view), claim.record)) {
      leases().work.exhausted.add(claim);
    } else if (isExhausted && confirmedTarget == null) {
      withhold(view, claim, delivery);
    } else if (!mustAsk && delivery.mayAdd(claim)) {
      delivery.add(claim);
    } else {
      view.offer(sequence);
      claims.giveBack(claim);
    }
  }

  private Part target(QueueView view) {
    if (confirmedTarget != null) return confirmedTarget;
    return Invariant.present(view.deadLetter(), "a dead-letter rule").target();
  }

  /**
   * The rule's target has gone, but a queue may have taken its name with no word to this shard. So
   * the message is delivered again only once the catalog has said that none has.
   */
  private void withhold(QueueView view, Claim claim, Delivery delivery) {
    if (leases().exhausted.mayAskForTarget()) {
      mustAsk = delivery.size() == 0;
      view.offer(claim.sequence());
    } else {
      leases().exhausted.putOff(view, claim.sequence());
    }
    leases().work.claims.giveBack(claim);
  }

  private void askForTarget() {
    leases().waitingRooms.leave(this);
    hold();
    leases()
        .exhausted
        .askForTarget(
            subject(),
            target -> {
              confirmedTarget = target;
              if (isOpen()) enter();
              release();
            });
  }

  /** The moves outlive this call. They keep the candidates, which never go back to their pool. */
  private void moveExhausted(QueueView view) {
    var exhausted = leases().work.exhausted;
    if (exhausted.isEmpty()) return;

    lastMoved = exhausted.getLast().sequence();
    leases().exhausted.send(view, List.copyOf(exhausted), target(view));
    exhausted.clear();
  }

  /** Past its share, a tenant adds no move to those that are under way: they may be stuck. */
  private void putOffExhausted(QueueView view) {
    var exhausted = leases().work.exhausted;
    for (var candidate : exhausted) view.putOffMove(candidate.sequence(), candidate.tag());
    exhausted.clear();
  }

  private boolean tryToWait(QueueView view) {
    if (passedOver != null) return false;
    long nowMillis = nowMillis();
    long leftMillis = waitUntilMillis - nowMillis;
    long dueMillis = waitUntilMillis;
    if (leftMillis <= 0) {
      if (leftMillis < -Call.Receive.OVERTIME_MILLIS || !isUnsettled(view)) return false;
      dueMillis = nowMillis + OVERTIME_STEP_MILLIS;
    } else if (leftMillis >= LONG_WAIT_MILLIS) {
      long beatMillis = beatMillis(leftMillis);
      dueMillis += beatMillis - Math.floorMod(dueMillis, beatMillis);
    }
    leases().waitingRooms.enter(view, this, dueMillis);
    return true;
  }

  private boolean isUnsettled(QueueView view) {
    if (hurried) return mayMissAMessage(view);
    return searching
        || awaitsTheSieve()
        || isMoving(view)
        || (!isWatch() && view.hasReservedVisible());
  }

  /**
   * Whether a message may have been visible all along, so that the reply cannot be empty. In a busy
   * queue some claim is always under way, so only those count that have outlasted much of its wait.
   */
  private boolean mayMissAMessage(QueueView view) {
    if (isWatch()) return false;
    long sinceMillis = waitUntilMillis + (hurried ? 0 : Call.Receive.OVERTIME_MILLIS / 2);
    return searching
        || awaitsTheSieve()
        || (view.hasReservedVisible() && leases().deliveries.mayHoldSince(view, sinceMillis));
  }

  /** One round is enough. While delays keep ending, the search behind them is never through. */
  private boolean awaitsTheSieve() {
    return emptySinceMillis != SieveWaits.NONE && sortedAsOfMillis <= emptySinceMillis;
  }

  private boolean isMoving(QueueView view) {
    return lastMoved != 0
        && (view.isReserved(lastMoved) || view.nextDeparture(lastMoved) == lastMoved);
  }

  /** At most a twentieth of the wait, and well short of the router's resend. */
  private static long beatMillis(long waitMillis) {
    return waitMillis >= 10_000 ? 500 : 200;
  }

  private long nowMillis() {
    return core().stores().loop().nowMillis();
  }
}
