package com.tidewell.tideq.queue.lease;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.CallHead;
import com.tidewell.tideq.api.CallKind;
import com.tidewell.tideq.api.Reply.Verdict;
import com.tidewell.tideq.api.VerdictsFrame;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.queue.call.Operation;
import com.tidewell.tideq.queue.store.MessageRecord;
import com.tidewell.tideq.queue.store.Spaces;
import com.tidewell.tideq.queue.view.QueueView;
import com.tidewell.tideq.raft.Proposal;
import org.jspecify.annotations.Nullable;

/**
 * One delete or visibility change, and then its own reply. The latest receipt leads straight to a
 * swap, whose commit proves the verdict. Any other is judged on a read, and so only after a
 * barrier. The call goes in rounds, each over the receipts that are still undecided.
 */
final class Receipts extends Operation implements Encodable {
  private static final long GIVE_WAY_MILLIS = 20;

  private @Nullable Leases leases;
  private @Nullable ReceiptUse first;
  private int count;
  private int undecided;

  // Of a change of visibility.
  private long stamp;
  private long arrivedShared;

  /** Whether an earlier swap has committed, so that the call can no longer be refused. */
  private boolean tookEffect;

  // Of this round.
  private @Nullable QueueView reservedIn;
  private int swapsUnderWay;
  private boolean lostRace;
  private boolean givesWay;
  private Proposal.@Nullable Failure failure;

  Receipts read(Leases of, CallHead head, Decoder call) {
    leases = of;
    var work = of.work;
    boolean deletes = head.kind() == CallKind.DELETE;
    ReceiptUse last = null;
    for (var reader = work.receiptsReader.open(head, call); reader.next(call); ) {
      int asked = reader.visibilitySeconds();
      int seconds =
          deletes
              ? ReceiptUse.DELETE
              : Call.Change.undoesAReceive(asked) ? asked : Math.max(0, asked);
      var use = work.receiptUses.take().set(this, reader.sequence(), reader.claim(), seconds);
      if (last == null) first = use;
      else last.next = use;
      last = use;
    }
    stamp = work.receiptsReader.stamp();
    arrivedShared = head.arrivedMillis();
    count = head.count();
    undecided = count;
    tookEffect = false;
    return this;
  }

  @Override
  public void start() {
    // The record and the view are found by separate probes, whose misses can overlap.
    leases().work.prefetched = core().stores().state().prefetch(Spaces.messages(subject()));
    enter();
  }

  @Override
  public void entered(QueueView view) {
    decide(view, /* confirmed= */ false);
  }

  @Override
  public void confirmed(QueueView view) {
    decide(view, /* confirmed= */ true);
  }

  long stamp() {
    return stamp;
  }

  long arrivedShared() {
    return arrivedShared;
  }

  long nowShared() {
    var clock = core().stores().loop().clusterClock();
    return clock.shared(clock.nowMillis());
  }

  void swapWritten(ReceiptUse use) {
    tookEffect = true;
    settle(use);
    swapEnded(use);
  }

  void swapRefused(ReceiptUse use) {
    use.verdict = null;
    lostRace = true;
    swapEnded(use);
  }

  void swapFailed(ReceiptUse use, Proposal.Failure why) {
    failure = worse(failure, why);
    swapEnded(use);
  }

  @Override
  public void encode(Encoder out) {
    VerdictsFrame.begin(out, count);
    for (var use = first; use != null; use = use.next)
      VerdictsFrame.add(out, Invariant.present(use.verdict, "a verdict"));
  }

  @Override
  public void recycle() {
    var work = leases().work;
    leases = null;
    while (first != null) {
      var use = first;
      first = use.next;
      use.clear();
      work.receiptUses.giveBack(use);
    }
    reservedIn = null;
    work.receipts.giveBack(this);
  }

  private Leases leases() {
    return Invariant.present(leases, "the shard of a call");
  }

  private void decide(QueueView view, boolean confirmed) {
    reservedIn = view;
    lostRace = false;
    givesWay = false;
    failure = null;
    var stores = core().stores();
    var record = leases().work.record;
    long nowMillis = stores.stateMillis();
    for (var use = first; use != null; use = use.next) {
      if (use.verdict != null) continue;
      if (!use.read(leases(), subject(), record) || use.awaitsAMove(view, record)) {
        failure = worse(failure, Proposal.Failure.UNKNOWN);
        continue;
      }
      var verdict = use.judge(view, record, nowMillis);
      if (ReceiptUse.swaps(verdict) && record.isLeased()) {
        if (verdict != Verdict.OK && leases().rightsOfWay.isGiven(subject(), use.sequence())) {
          givesWay = true;
          continue;
        }
        use.verdict = verdict;
        record.noteStandingAt(view.taskStart());
        var lastDeletes = core().lastDeletes();
        if (lastDeletes != null && use.deletes())
          lastDeletes.note(subject(), use.sequence(), record);
        use.applyTo(record, nowMillis);
        swap(view, use, record);
      } else if (confirmed) {
        use.verdict = verdict;
        settle(use);
      }
    }
    if (swapsUnderWay == 0) endRound();
  }

  private void swap(QueueView view, ReceiptUse use, MessageRecord next) {
    markWritten();
    hold();
    swapsUnderWay++;
    view.reserve(use.sequence());
    use.write(leases(), subject(), next, stateDeadlineMillis());
  }

  private void swapEnded(ReceiptUse use) {
    leases().unreserve(Invariant.present(reservedIn, "the view of a swap"), use.sequence());
    if (--swapsUnderWay == 0) endRound();
    release();
  }

  private void settle(ReceiptUse use) {
    undecided--;
    if (use.verdict == Verdict.STALE_RECEIPT
        || use.verdict == Verdict.UNKNOWN
        || use.verdict == Verdict.FORGOTTEN
        || use.verdict == Verdict.LAPSED)
      core().stores().mishaps().refusedReceipts.count(subject());
  }

  private void endRound() {
    if (undecided == 0) reply(this);
    else if (failure != null && tookEffect) retry();
    else if (failure != null) fail(failure);
    else if (givesWay) enterLater();
    else if (lostRace) enter();
    else confirmState();
  }

  private void enterLater() {
    hold();
    core()
        .stores()
        .loop()
        .schedule(
            GIVE_WAY_MILLIS,
            () -> {
              if (isOpen()) enter();
              release();
            });
  }
}
