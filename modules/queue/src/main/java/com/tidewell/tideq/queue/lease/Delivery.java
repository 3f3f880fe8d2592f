package com.tidewell.tideq.queue.lease;

import com.tidewell.tideq.api.Allowance;
import com.tidewell.tideq.api.MessagesFrame;
import com.tidewell.tideq.api.Payloads;
import com.tidewell.tideq.api.Recipient;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.ArrayPool;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.queue.call.Operation;
import com.tidewell.tideq.queue.call.ShardCore;
import com.tidewell.tideq.queue.view.Candidate;
import com.tidewell.tideq.queue.view.QueueView;
import com.tidewell.tideq.raft.Proposal;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The messages of one reply, and then that reply. It reserves them, reads their bodies, claims them
 * and answers, in that order, so that no message is hidden whose body could not be had, or which
 * the caller has no room or no key for.
 *
 * <pre>
 * visible ── a claim ──▶ leased ── its receipt deletes it ──▶ finished
 *    ▲                   │ │  ▲
 *    └── its time is up ─┘ └──┘ its receipt changes the time
 * </pre>
 *
 * <p>Invariant: <b>a message has at most one valid receipt, and a finished one is never leased
 * again.</b> A receipt names the revision of its claim, and every step is a swap at the revision
 * that was read. So of two receives that choose one message only one claims it, and a slow worker's
 * delete cannot take it from the next. {@link ReceiptUse} judges receipts, and the view asserts
 * that a finished record stays so.
 */
final class Delivery implements Encodable {
  /** No message is added past this size, so a reply stays far below a peer message's limit. */
  static final int REPLY_BYTES = 4 << 20;

  /** How long a message that cannot be read is left out, so that it holds up no others. */
  private static final long ASIDE_MILLIS = 1000;

  // Its place among the Deliveries.
  @Nullable Delivery older;
  @Nullable Delivery newer;
  long beganMillis;

  private final LeaseWorkspace work;
  private final Encoder bodies;
  private @Nullable Receive receive;
  private @Nullable QueueView view;
  private @Nullable Claim first;
  private @Nullable Claim last;
  private int size;
  private int bodyBytes;

  /** What the messages count as in an allowance, until their bodies show more. */
  private int storedBytes;

  private boolean replay;

  /** Reads or writes that have not ended, and one more while they are being started. */
  private int awaited;

  private Proposal.@Nullable Failure failure;
  private int delivered;

  Delivery(LeaseWorkspace work, ArrayPool arrays) {
    this.work = work;
    bodies = new Encoder(arrays);
  }

  /**
   * The caller adds its messages within this step, and then calls {@link #claim} or {@link #end}.
   */
  Delivery begin(Receive call, QueueView from) {
    call.hold();
    receive = call;
    view = from;
    size = 0;
    bodyBytes = 0;
    storedBytes = 0;
    replay = false;
    failure = null;
    work.ahead.clear();
    return this;
  }

  int size() {
    return size;
  }

  boolean mayAdd(Candidate candidate) {
    int moreBytes = Allowance.bytesFor(candidate.bodyBytes());
    boolean fits = !receive().takesFewer() || storedBytes + moreBytes <= receive().allowanceBytes();
    return bodyBytes < REPLY_BYTES
        && (fits || size == 0)
        && view().mayFollow(candidate.sequence(), candidate.tag(), work.ahead);
  }

  void add(Claim claim) {
    view().reserve(claim.sequence());
    work.ahead.add(claim.sequence());
    claim.join(this);
    if (last == null) first = claim;
    else last.next = claim;
    last = claim;
    size++;
    bodyBytes += claim.bodyBytes();
    storedBytes += Allowance.bytesFor(claim.bodyBytes());
  }

  /** Its timeout starts again, and it keeps its receipt. */
  void addReplay(Claim claim) {
    replay = true;
    add(claim);
  }

  void setAside(long sequence) {
    var leases = leases();
    var reservedIn = view();
    reservedIn.reserve(sequence);
    core().views().noticeUnreadable(reservedIn, sequence);
    leases
        .core
        .stores()
        .loop()
        .schedule(ASIDE_MILLIS, () -> leases.unreserve(reservedIn, sequence));
  }

  void claim() {
    if (storedBytes > receive().allowanceBytes()) {
      askForRoom(storedBytes);
    } else if (!leases().bodyBytes.hasRoom(view().subject(), heldBytes())) {
      unreserve();
      receive().refuse(Refusal.OVERLOADED);
      end();
    } else {
      leases().bodyBytes.take(view().subject(), heldBytes());
      leases().deliveries.add(this, core().stores().loop().nowMillis());
      bodies.reserve(bodyBytes);
      awaited = 1;
      for (var claim = first; claim != null; claim = claim.next) readBody(claim);
      readEnded();
    }
  }

  /** Reads ahead what the reply needs, with the start of one of its bodies. */
  long prefetch(int bodyStart) {
    return receive().prefetch() + (bodyStart < bodies.size() ? bodies.array()[bodyStart] : 0);
  }

  void writeFailed(Proposal.Failure why) {
    failure = Operation.worse(failure, why);
    writeEnded();
  }

  void writeEnded() {
    if (--awaited > 0) return;
    stopHolding();
    unreserve();
    delivered = dropThoseOutOfOrder();
    if (delivered > 0) receive().reply(this);
    else if (failure != null) receive().fail(failure);
    else if (replay && !receive().hasGivenUp()) receive().retry();
    else receive().resumeSoon();
    end();
  }

  @Override
  public void encode(Encoder out) {
    var stream = core().stores().stream();
    MessagesFrame.begin(out, delivered, 0);
    for (var claim = first; claim != null; claim = claim.next) {
      if (!claim.included) continue;
      long serial = stream.serial(view().subject(), claim.sequence());
      claim.encode(out, serial, claim.payload(bodies, work.payload));
    }
  }

  /** Gives back its claims, its memory and itself. */
  void end() {
    while (first != null) {
      var claim = first;
      first = claim.next;
      claim.clear();
      work.claims.giveBack(claim);
    }
    last = null;
    bodies.release();
    work.payload.forget();
    receive().release();
    receive = null;
    view = null;
    work.deliveries.giveBack(this);
  }

  private void stopHolding() {
    leases().bodyBytes.giveBack(view().subject(), heldBytes());
    leases().deliveries.remove(this);
    if (failure != null || !receive().isOpen())
      leases().deliveries.noteGivenUp(core().stores().loop().nowMillis());
  }

  private int heldBytes() {
    return Encoder.pooledCapacityFor(bodyBytes);
  }

  private void readBody(Claim claim) {
    var stream = core().stores().stream();
    int start = bodies.size();
    if (stream.readCached(view().subject(), claim.sequence(), bodies)) {
      claim.foundBody(bodies, start);
      return;
    }
    awaited++;
    stream.read(
        view().subject(),
        claim.sequence(),
        body -> {
          if (body != null) claim.foundBody(bodies.raw(body), bodies.size() - body.length());
          readEnded();
        });
  }

  private void readEnded() {
    if (--awaited > 0) return;
    boolean wanted = isStillWanted();
    for (var claim = first; claim != null; claim = claim.next) {
      claim.included = wanted && claim.hasBody() && !isHeldBack(claim);
      if (wanted && !claim.included) setAside(claim.sequence());
    }
    var keyIds = receive().keyIds();
    if (wanted && keyIds != null) dropUnreadable(keyIds);
    var _ = dropThoseOutOfOrder();
    claimWhatFits();
  }

  /**
   * A payload's key is plain to see, but only decrypting shows that it was altered. That is left to
   * the gateway while it can hand the claims back as if they had never been made.
   */
  private void dropUnreadable(Bytes keyIds) {
    var call = receive();
    long wallMillis = core().stores().loop().wallMillis();
    boolean areAllFinal = !replay && noneCanBeTakenBack();
    for (var claim = first; claim != null; claim = claim.next) {
      if (!claim.included) continue;
      boolean isFinal = areAllFinal || (!replay && claim.record.isLeased());
      boolean hasKey = Recipient.hasKeyFor(claim.payload(bodies, work.payload), keyIds);
      if (hasKey && !isFinal && !call.isWary()) continue;
      var flaw =
          work.matcher.authenticate(
              claim.payload(bodies, work.payload), call.account(), wallMillis);
      if (hasKey && (flaw == null || (flaw == Refusal.KEY_MISSING && !isFinal))) continue;
      claim.included = false;
      var passedOver = call.passedOver(flaw == null ? Refusal.KEY_MISSING : flaw);
      boolean isLeftToNextLeader =
          hasKey
              && flaw == Refusal.KEY_MISSING
              && leases().missingKey.note(core().stores().loop().nowMillis());
      if (isLeftToNextLeader) passedOver.awaitAnotherLeader();
      if (replay) passedOver.giveUp();
      else passedOver.add(leases(), view(), claim.sequence(), flaw == null || isLeftToNextLeader);
    }
  }

  /**
   * Whether any claim could make a dead letter before it is back, or void a receipt: in a FIFO
   * queue, those behind it go back with it.
   */
  private boolean noneCanBeTakenBack() {
    var deadLetter = view().deadLetter();
    if (deadLetter != null && deadLetter.maxReceiveCount() == 1) return true;
    for (var claim = first; claim != null && view().isFifo(); claim = claim.next) {
      if (claim.record.isLeased()) return true;
    }
    return receive().visibilitySeconds() == 0;
  }

  private boolean isHeldBack(Candidate candidate) {
    return candidate.record.broughtBy() != null
        && leases().stranded.holdsBack(view(), candidate.sequence(), candidate.record);
  }

  /** A cold body takes time to read, and much can change meanwhile. */
  private boolean isStillWanted() {
    return receive().isOpen() && !view().isDiscarded() && receive().isServedBy(view());
  }

  /**
   * A message that drops out takes the rest of its FIFO group with it. Returns how many are left.
   */
  private int dropThoseOutOfOrder() {
    var ahead = work.ahead;
    ahead.clear();
    for (var claim = first; claim != null; claim = claim.next) {
      claim.included =
          claim.included
              && claim.sequence() > view().floor()
              && view().mayFollow(claim.sequence(), claim.tag(), ahead);
      if (claim.included) ahead.add(claim.sequence());
    }
    return ahead.size();
  }

  private void claimWhatFits() {
    int allowedBytes = receive().allowanceBytes();
    boolean takesFewer = receive().takesFewer();
    int neededBytes = 0;
    for (var claim = first; claim != null; claim = claim.next) {
      if (!claim.included) continue;
      int moreBytes = Payloads.allowanceFor(claim.payload(bodies, work.payload));
      if (takesFewer && neededBytes > 0 && neededBytes + moreBytes > allowedBytes) {
        dropFrom(claim);
        break;
      }
      neededBytes += moreBytes;
    }
    if (neededBytes <= allowedBytes) {
      write();
    } else {
      stopHolding();
      askForRoom(neededBytes);
    }
  }

  private static void dropFrom(Claim from) {
    for (var claim = from; claim != null; claim = claim.next) claim.included = false;
  }

  private void write() {
    var stores = core().stores();
    var call = receive();
    long nowMillis = stores.stateMillis();
    long untilMillis = nowMillis + call.visibilitySeconds() * 1000L;
    long wallMillis = stores.loop().wallMillis();
    // A claim that won behind one that lost would hide its message, and its group, for nobody.
    boolean together = view().isFifo() && work.ahead.size() > 1;
    if (together) stores.state().beginTogether();
    awaited = 1;
    for (var claim = first; claim != null; claim = claim.next) {
      if (!claim.included) continue;
      if (replay)
        claim.record.renew(Math.min(untilMillis, claim.record.latestUntilMillis()), call.attempt());
      else claim.record.lease(nowMillis, untilMillis, call.attempt(), wallMillis);
      awaited++;
      stores.put(call.subject(), claim.sequence(), claim.record, call.stateDeadlineMillis(), claim);
    }
    if (together) stores.state().endTogether();
    writeEnded();
  }

  private void askForRoom(int neededBytes) {
    if (receive().waits() && !replay) leases().offers.hold(receive().attempt(), unreserveLater());
    else unreserve();
    receive().reply(Reply.Messages.needing(neededBytes));
    end();
  }

  private void unreserve() {
    for (var claim = first; claim != null; claim = claim.next)
      leases().unreserve(view(), claim.sequence());
  }

  /** It outlives this delivery. */
  private Runnable unreserveLater() {
    var leases = leases();
    var reservedIn = view();
    var sequences = new LongArrayList(size);
    for (var claim = first; claim != null; claim = claim.next) sequences.add(claim.sequence());
    return () -> sequences.forEach(sequence -> leases.unreserve(reservedIn, sequence));
  }

  private ShardCore core() {
    return receive().core();
  }

  private Leases leases() {
    return receive().leases();
  }

  private Receive receive() {
    return Invariant.present(receive, "the call of a delivery");
  }

  QueueView view() {
    return Invariant.present(view, "the view of a delivery");
  }
}
