package com.tidewell.tideq.queue;

import com.google.common.collect.Lists;
import com.tidewell.tideq.api.Allowance;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Payloads;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.queue.MessageState.Leased;
import com.tidewell.tideq.raft.Proposal;
import com.tidewell.tideq.state.WriteOutcome;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The messages of one reply. It reserves them, reads their bodies, claims them and answers, in that
 * order, so that no message is hidden whose body could not be had, or for which the caller has no
 * room.
 */
final class Delivery {
  /** No message is added past this size, so a reply stays far below a peer message's limit. */
  private static final int REPLY_BYTES = 4 << 20;

  /** How long a message that cannot be read is left out, so that it holds up no others. */
  private static final long ASIDE_MILLIS = 1000;

  private final Shard shard;
  private final Stores stores;
  private final Exchange exchange;
  private final Call.Receive call;
  private final QueueView view;
  private final Runnable startOver;
  private final List<Candidate> candidates = new ArrayList<>();
  private final LongList sequences = new LongArrayList();
  private boolean replay;
  private long bodyBytes;

  /** What the candidates count as in an allowance, until their bodies show more. */
  private int storedBytes;

  private record Claim(Candidate candidate, Bytes body, Leased lease) {}

  Delivery(Shard shard, Exchange exchange, Call.Receive call, QueueView view, Runnable startOver) {
    this.shard = shard;
    this.stores = shard.stores();
    this.exchange = exchange;
    this.call = call;
    this.view = view;
    this.startOver = startOver;
    shard.offers().end(call.attempt());
  }

  boolean isEmpty() {
    return candidates.isEmpty();
  }

  int size() {
    return candidates.size();
  }

  boolean mayAdd(Candidate candidate) {
    int moreBytes = Allowance.bytesFor(candidate.entry().bodyBytes());
    boolean fits =
        !call.allowance().takesFewer() || storedBytes + moreBytes <= call.allowance().bytes();
    return bodyBytes < REPLY_BYTES
        && (fits || isEmpty())
        && view.order().mayFollow(candidate.sequence(), candidate.tag(), sequences);
  }

  void add(Candidate candidate) {
    view.reserve(candidate.sequence());
    candidates.add(candidate);
    sequences.add(candidate.sequence());
    bodyBytes += candidate.entry().bodyBytes();
    storedBytes += Allowance.bytesFor(candidate.entry().bodyBytes());
  }

  /** Its timeout starts again, and it keeps its receipt. */
  void addReplay(Candidate candidate) {
    replay = true;
    add(candidate);
  }

  void setAside(long sequence) {
    view.reserve(sequence);
    stores.loop().schedule(ASIDE_MILLIS, () -> shard.unreserve(view, sequence));
  }

  void claim() {
    if (storedBytes > call.allowance().bytes()) {
      askForRoom(storedBytes);
    } else if (!shard.bodyBytes().hasRoom(view.subject(), bodyBytes)) {
      unreserve();
      exchange.refuse(Refusal.OVERLOADED);
    } else {
      shard.bodyBytes().take(view.subject(), bodyBytes);
      stores.readBodies(
          view.subject(),
          Lists.transform(candidates, Candidate::entry),
          bodies -> claimWhatFits(stillWanted() ? readable(bodies) : List.of()));
    }
  }

  private void claimWhatFits(List<Claim> claims) {
    var allowance = call.allowance();
    int neededBytes = 0;
    int fitting = 0;
    for (var claim : claims) {
      neededBytes +=
          Payloads.allowanceFor(Envelope.open(claim.candidate.tag(), claim.body).payload());
      if (neededBytes <= allowance.bytes()) fitting++;
      else if (allowance.takesFewer()) break;
    }
    if (fitting == claims.size()) {
      write(claims);
    } else if (fitting > 0 && allowance.takesFewer()) {
      write(claims.subList(0, fitting));
    } else {
      shard.bodyBytes().giveBack(view.subject(), bodyBytes);
      askForRoom(neededBytes);
    }
  }

  private void askForRoom(int neededBytes) {
    if (call.waitMillis() > 0 && !replay) shard.offers().hold(call.attempt(), this::unreserve);
    else unreserve();
    exchange.answer(Reply.Messages.needing(neededBytes));
  }

  private void write(List<Claim> claims) {
    var outcomes = new Gather<WriteOutcome>(claims.size(), all -> finish(claims, all));
    long deadlineMillis = exchange.request().deadline().stateMillis();
    for (int i = 0; i < claims.size(); i++) {
      var claim = claims.get(i);
      var candidate = claim.candidate;
      stores.put(
          view.subject(),
          candidate.sequence(),
          candidate.seen(),
          claim.lease,
          deadlineMillis,
          outcomes.slot(i));
    }
  }

  private void unreserve() {
    for (var candidate : candidates) shard.unreserve(view, candidate.sequence());
  }

  /** A cold body takes time to read, and much can change meanwhile. */
  private boolean stillWanted() {
    return exchange.isOpen()
        && shard.views().isCurrent(view)
        && view.profile().serves(exchange.request().version());
  }

  private List<Claim> readable(List<@Nullable Bytes> bodies) {
    var claims = new ArrayList<Claim>(candidates.size());
    sequences.clear();
    for (int i = 0; i < candidates.size(); i++) {
      var candidate = candidates.get(i);
      var body = bodies.get(i);
      if (body == null) {
        setAside(candidate.sequence());
      } else if (keepsOrder(candidate)) {
        claims.add(new Claim(candidate, body, leaseFor(candidate)));
      }
    }
    return claims;
  }

  private Leased leaseFor(Candidate candidate) {
    long nowMillis = stores.stateMillis();
    long untilMillis = nowMillis + call.visibilitySeconds() * 1000L;
    var held = candidate.lease();
    if (replay && held != null) return held.renewed(untilMillis, call.attempt());
    var history = candidate.history().receivedAgain(stores.loop().wallMillis());
    return new Leased(history, 0, nowMillis, untilMillis, call.attempt());
  }

  private void finish(List<Claim> claims, List<WriteOutcome> outcomes) {
    shard.bodyBytes().giveBack(view.subject(), bodyBytes);
    unreserve();
    var messages = new ArrayList<Message>(claims.size());
    Proposal.Failure failure = null;
    sequences.clear();
    for (int i = 0; i < claims.size(); i++) {
      var claim = claims.get(i);
      var outcome = outcomes.get(i);
      if (outcome instanceof WriteOutcome.Failed failed) failure = failed.failure();
      if (outcome instanceof WriteOutcome.Written written && keepsOrder(claim.candidate)) {
        messages.add(message(claim, written.revision()));
      }
    }
    if (!messages.isEmpty()) exchange.answer(new Reply.Messages(messages));
    else if (failure != null) exchange.fail(failure);
    else if (replay) exchange.retry();
    else stores.loop().execute(startOver);
  }

  /** A message that drops out of the reply takes the rest of its FIFO group with it. */
  private boolean keepsOrder(Candidate candidate) {
    return candidate.sequence() > view.floor()
        && view.order().mayFollow(candidate.sequence(), candidate.tag(), sequences)
        && sequences.add(candidate.sequence());
  }

  private static Message message(Claim claim, long revision) {
    long receipt = claim.lease.claim() == 0 ? revision : claim.lease.claim();
    return Envelope.open(claim.candidate.tag(), claim.body)
        .toMessage(
            claim.candidate.sequence(), Message.State.IN_FLIGHT, receipt, claim.lease.history());
  }
}
