package com.tidewell.tideq.harness.check;

import static com.tidewell.tideq.harness.history.Call.NEVER;
import static java.util.Objects.requireNonNull;

import com.tidewell.tideq.harness.history.Call;
import com.tidewell.tideq.harness.history.Event;
import com.tidewell.tideq.harness.history.Fingerprint;
import com.tidewell.tideq.harness.history.Outcome;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All that a history says about one message in one queue, and the lifetime that follows. */
final class Message {
  private final long key;

  /** The attempts that were not refused. */
  private final List<Event.Send> sends = new ArrayList<>(1);

  /** In order of receive count. */
  private final List<Claim> claims = new ArrayList<>(1);

  private final List<Event.Read> reads = new ArrayList<>(0);

  /** Those that were not refused. */
  private final List<Event.Removal> removals = new ArrayList<>(0);

  private long id = Fingerprint.NONE;
  private boolean hasSeveralIds;
  private boolean wasRefused;
  private long firstSeenByNanos = NEVER;
  private @Nullable Call lastSeen;
  private long mayBeMovedFrom = NEVER;
  private int recreationsStraddled;
  private boolean surelyArrived;
  private @Nullable Lifetime lifetime;

  Message(long key) {
    this.key = key;
  }

  long key() {
    return key;
  }

  long id() {
    return id;
  }

  boolean hasSeveralIds() {
    return hasSeveralIds;
  }

  /** Whether some attempt to send it was refused. */
  boolean wasRefused() {
    return wasRefused;
  }

  List<Event.Send> sends() {
    return sends;
  }

  List<Claim> claims() {
    return claims;
  }

  List<Event.Read> reads() {
    return reads;
  }

  long firstSeenByNanos() {
    return firstSeenByNanos;
  }

  /** Of the calls that returned this message, the one that began last. */
  @Nullable Call lastSeen() {
    return lastSeen;
  }

  Lifetime lifetime() {
    return requireNonNull(lifetime);
  }

  void sent(Event.Send send) {
    if (send.call().outcome().didNothing()) {
      wasRefused = true;
    } else {
      sends.add(send);
    }
  }

  List<Event.Removal> removals() {
    return removals;
  }

  void removed(Event.Removal removal) {
    if (!removal.call().outcome().didNothing()) {
      removals.add(removal);
    }
  }

  /** Whether a delete has been acknowledged, by a receipt or by its ID. */
  boolean isDeleted() {
    return deletedByNanos() != NEVER
        || removals.stream().anyMatch(removal -> removal.call().ok() && !removal.redrives());
  }

  void identifiedAs(long messageId) {
    hasSeveralIds |= id != Fingerprint.NONE && id != messageId;
    id = messageId;
  }

  void delivered(Claim claim) {
    int at = claims.size();
    while (at > 0 && claims.get(at - 1).receiveCount() > claim.receiveCount()) {
      at--;
    }
    claims.add(at, claim);
    seen(claim.call());
  }

  void read(Event.Read read) {
    reads.add(read);
    if (read.body() != Fingerprint.NONE) {
      seen(read.call());
    }
  }

  void seen(Call call) {
    firstSeenByNanos = Math.min(firstSeenByNanos, call.endNanos());
    if (lastSeen == null || call.startNanos() > lastSeen.startNanos()) {
      lastSeen = call;
    }
  }

  void mayBeMovedFrom(long nanos) {
    mayBeMovedFrom = nanos;
  }

  /** Says that it has left another queue, and has nowhere to be but here or further on. */
  void surelyArrived() {
    surelyArrived = true;
  }

  /** Whether it was certainly here at some time, and no delete or purge can have taken it. */
  boolean isOwed() {
    return lifetime().neverEnds() || (surelyArrived && lifetime().mayBeGoneFrom() == NEVER);
  }

  /** A send that is under way or repeated across a re-creation can reach both queues. */
  void met(Event.Recreation recreation) {
    if (firstSentNanos() < recreation.delete().endNanos()
        && recreation.create().startNanos() < lastSentNanos()) {
      recreationsStraddled++;
    }
  }

  @Nullable Claim claimWith(long receipt) {
    for (Claim claim : claims.reversed()) {
      if (claim.delivery().receipt() == receipt) {
        return claim;
      }
    }
    return null;
  }

  long firstSentNanos() {
    long first = NEVER;
    for (Event.Send send : sends) {
      first = Math.min(first, send.call().startNanos());
    }
    return first;
  }

  /** After this no node takes an attempt to a queue that it has not reached yet. */
  private long lastSentNanos() {
    long last = Long.MIN_VALUE;
    for (Event.Send send : sends) {
      boolean unknown = send.call().outcome() == Outcome.UNKNOWN;
      last = Math.max(last, send.call().endNanos() + (unknown ? Timeouts.HOLDING_NANOS : 0));
    }
    return last;
  }

  long acknowledgedNanos() {
    long first = NEVER;
    for (Event.Send send : sends) {
      first = send.call().ok() ? Math.min(first, send.call().endNanos()) : first;
    }
    return first;
  }

  long deletedByNanos() {
    long first = NEVER;
    for (Claim claim : claims) {
      first = Math.min(first, claim.deletedBy());
    }
    return first;
  }

  /** Whether its sends may have made several messages, so that nothing can be said of any. */
  boolean mayHaveCopies() {
    return recreationsStraddled > 0 || outlivedDedupWindow();
  }

  private boolean outlivedDedupWindow() {
    long first = firstSentNanos();
    return sends.size() > 1
        && sends.stream().anyMatch(s -> s.call().endNanos() - first > Timeouts.MEMORY_NANOS);
  }

  /** How many messages the sends may have made. */
  int mostCopies() {
    return recreationsStraddled
        + (outlivedDedupWindow() ? sends.size() : Math.min(1, sends.size()));
  }

  /** How many of those may have an ID that no client has learned. */
  int namelessCopies() {
    return id == Fingerprint.NONE ? mostCopies() : Math.max(0, mostCopies() - 1);
  }

  void deduceLifetime(Purges purges) {
    long sent = firstSentNanos();
    if (mayHaveCopies()) {
      long goneBy = outlivedDedupWindow() ? NEVER : purges.takenBy(lastSentNanos());
      lifetime = new Lifetime(sent, NEVER, sent, goneBy, sent, NEVER);
      return;
    }
    long existsBy = Math.min(acknowledgedNanos(), firstSeenByNanos);
    // Nothing comes back, so whatever took the message did so after it was last seen.
    long alive = lastSeen == null ? sent : lastSeen.startNanos();
    long mayBePurgedFrom = purges.mayTakeFrom(alive);
    long purgedBy = purges.takenBy(existsBy);
    // A delete by ID is a purge of one message.
    for (Event.Removal removal : removals) {
      if (!removal.redrives()) {
        mayBePurgedFrom = Math.min(mayBePurgedFrom, removal.call().startNanos());
        purgedBy = Math.min(purgedBy, removal.call().ok() ? removal.call().endNanos() : NEVER);
      }
    }
    long mayBeTakenFrom =
        Math.min(Math.min(mayBePurgedFrom, mayBeMovedFrom), mayBeDeletedFrom(mayBePurgedFrom));

    long goneBy = Math.min(purgedBy, deletedByNanos());
    long mayBeGoneFrom = Math.min(goneBy, Math.max(alive, mayBeTakenFrom));
    lifetime = new Lifetime(sent, existsBy, mayBeGoneFrom, goneBy, mayBePurgedFrom, purgedBy);
  }

  /** Only the last receipt can have won, or the message would not have been delivered again. */
  private long mayBeDeletedFrom(long mayBePurgedFrom) {
    if (claims.isEmpty()) {
      return NEVER;
    }
    Claim last = claims.getLast();
    return mayBePurgedFrom == NEVER && last.deleteProvedVain()
        ? NEVER
        : last.mayBeDeletedFrom(mayBePurgedFrom);
  }

  @Override
  public String toString() {
    var text = new StringBuilder("message " + key);
    sends.forEach(s -> text.append("\n      send %s ID %x".formatted(s.call(), s.messageId())));
    claims.forEach(claim -> text.append("\n      ").append(claim));
    if (lifetime != null) {
      text.append("\n      last seen %s; %s".formatted(lastSeen, lifetime));
    }
    return text.toString();
  }
}
