package com.tidewell.tideq.queue;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.state.Revisioned;

/**
 * A message's record in the state store. A message without one was never received. Times are the
 * state group's log time unless their names say otherwise.
 */
sealed interface MessageState extends Encodable {
  /**
   * What outlives a lease.
   *
   * @param tag a copy of the stream's, so that a replica whose stream lags can still follow
   * @param receives in this queue
   * @param refusedBy 0, or a deleted subject that would not take the message
   */
  record History(long tag, int receives, long firstReceiveWallMillis, long refusedBy)
      implements Encodable {
    static History none(long tag) {
      return new History(tag, 0, 0, 0);
    }

    History receivedAgain(long wallMillis) {
      return new History(
          tag, receives + 1, receives == 0 ? wallMillis : firstReceiveWallMillis, refusedBy);
    }

    int allReceives() {
      return Tag.earlierReceives(tag) + receives;
    }

    @Override
    public void encode(Encoder out) {
      out.number(tag).number(receives).number(firstReceiveWallMillis).number(refusedBy);
    }

    static History decode(Decoder in) {
      return new History(in.number(), in.smallNumber(), in.number(), in.number());
    }
  }

  /**
   * Hidden until {@code untilMillis}, and then free to be claimed again.
   *
   * @param claim the revision that the valid receipt names. A claim cannot know the revision that
   *     it will get, so it is stored as 0, which {@link MessageState#of} reads as the record's own.
   * @param attempt the receive that may have it replayed, or 0
   */
  record Leased(History history, long claim, long claimedMillis, long untilMillis, long attempt)
      implements MessageState {
    /** Whether it looks like what {@link Moving#undone} leaves. */
    boolean isFromAMove() {
      return attempt == 0 && untilMillis == claimedMillis;
    }

    Leased renewed(long newUntilMillis, long newAttempt) {
      return new Leased(history, claim, claimedMillis, newUntilMillis, newAttempt);
    }

    @Override
    public void encode(Encoder out) {
      out.choice(Kind.LEASED).value(history).number(claim).number(claimedMillis);
      out.number(untilMillis).fixed64(attempt);
    }
  }

  /** On its way to another queue. The record is pinned, and its revision numbers the move. */
  record Moving(History history, Part target, boolean redrive) implements MessageState {
    /** Visible at once, under a claim for which nobody has a receipt. */
    Leased undone(long nowMillis) {
      return new Leased(history, 0, nowMillis, nowMillis, 0);
    }

    /** The same, and never to be moved to that target again. */
    Leased sentBack(long nowMillis) {
      var refused =
          new History(
              history.tag(),
              history.receives(),
              history.firstReceiveWallMillis(),
              target.subject());
      return new Moving(refused, target, redrive).undone(nowMillis);
    }

    @Override
    public void encode(Encoder out) {
      out.choice(Kind.MOVING).value(history).value(target).bool(redrive);
    }
  }

  /**
   * Final.
   *
   * @param winner the claim whose receipt deleted the message, or 0 if it was moved away
   */
  record Finished(long winner, long finishedMillis) implements MessageState {
    @Override
    public void encode(Encoder out) {
      out.choice(Kind.FINISHED).number(winner).number(finishedMillis);
    }
  }

  /** A record's first byte. */
  enum Kind {
    LEASED,
    MOVING,
    FINISHED;

    private static final Kind[] ALL = values();
  }

  static MessageState of(Revisioned record) {
    var in = new Decoder(record.value());
    return switch (in.choice(Kind.ALL)) {
      case LEASED -> {
        var history = History.decode(in);
        long stored = in.number();
        long claim = stored == 0 ? record.revision() : stored;
        yield new Leased(history, claim, in.number(), in.number(), in.fixed64());
      }
      case MOVING -> new Moving(History.decode(in), Part.decode(in), in.bool());
      case FINISHED -> new Finished(in.number(), in.number());
    };
  }
}
