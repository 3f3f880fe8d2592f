package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.base.Loop;
import java.util.List;
import java.util.function.Consumer;

/**
 * Rations the calls that one turn of a loop starts, at its router or at its shards. The rest wait
 * in a {@link FairQueue}, so that a backlog delays only its own tenant.
 *
 * <p>It is open until a turn brings more than its {@link Ration}, and then queues until none is
 * left. While calls wait, a release is due and the loop takes turn after turn: no capacity lies
 * idle.
 */
final class AdmissionQueue<T> {
  private final Loop loop;
  private final FlowControl flow;
  private final Consumer<T> start;
  private final FairQueue<T> waiting = new FairQueue<>();
  private final Runnable release = this::release;
  private final Runnable endTurn = this::endTurn;

  private final Ration ration = new Ration();

  private int spent;
  private boolean isInTurn;
  private boolean isReleaseDue;

  /** Whether the last turn left calls waiting, and when it ended. */
  private boolean isStanding;

  private long turnEndedMillis;
  private int releases;

  /** How many tenants it left waiting, as far as that matters. */
  private int backlogs;

  /** What {@link #flow} counts as waiting here. */
  private int reported;

  AdmissionQueue(Loop loop, FlowControl flow, Consumer<T> start) {
    this.loop = loop;
    this.flow = flow;
    this.start = start;
  }

  boolean isStanding() {
    return isStanding;
  }

  /** Whether a call may start at once. If so it is counted, and if not it should {@link #join}. */
  boolean admits(int weight) {
    if (isReleaseDue || !ration.allowsMoreThan(spent)) return false;
    spend(weight);
    return true;
  }

  /** A long poll shows no quiet tenant, since idle workers make them. */
  void join(FairQueue.Place<T> place, long account, int weight, boolean isSend, boolean isPoll) {
    if (isStanding && !isPoll && !waiting.hasLineOf(account))
      ration.noteQuietTenant(turnEndedMillis);
    place.sinceTurn = releases;
    waiting.add(place, account, weight, isSend, isPoll);
    if (!isReleaseDue) loop.atEndOfTurn(release);
    isReleaseDue = true;
  }

  boolean holds(FairQueue.Place<T> place) {
    return waiting.holds(place);
  }

  void leave(FairQueue.Place<T> place) {
    waiting.remove(place);
  }

  List<T> calls() {
    return waiting.calls();
  }

  private void spend(int weight) {
    spent += weight;
    if (!isInTurn) loop.afterTurn(endTurn);
    isInTurn = true;
  }

  private void endTurn() {
    isInTurn = false;
    ration.endTurn(spent, loop.lingerMicros(), loop.nowMillis());
    spent = 0;
  }

  private void release() {
    long now = loop.nowMillis();
    if (isStanding) ration.steer(now - turnEndedMillis, now);
    turnEndedMillis = now;
    boolean areFew = isStanding && backlogs <= Ration.FEW_TENANTS;
    while (!waiting.isEmpty() && ration.allowsMoreThan(spent)) {
      var place = waiting.take();
      ration.noteCall(areFew && place.sinceTurn != releases);
      spend(place.weight());
      start.accept(place.call);
    }
    releases++;
    backlogs = waiting.tenantsUpTo(Ration.FEW_TENANTS + 1);
    flow.waitingForTurn.addAndGet(waiting.size() - reported);
    reported = waiting.size();
    isStanding = !waiting.isEmpty();
    isReleaseDue = isStanding;
    if (isStanding) loop.carryOver(release);
  }
}
