package com.tidewell.tideq.api;

import com.tidewell.tideq.api.metrics.Figures;
import com.tidewell.tideq.api.metrics.Sample;
import com.tidewell.tideq.api.topic.Backlog;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A shard's answer to a {@link Call}. */
public sealed interface Reply extends Encodable {
  record Done() implements Reply {}

  /**
   * A {@linkplain Message#serial serial number} for each message, in order. A duplicate has its
   * original's.
   */
  record Sent(List<Long> sequences) implements Reply, Places {
    @Override
    public Part part(int index, Part asked) {
      return asked;
    }

    @Override
    public long sequence(int index) {
      return sequences.get(index);
    }
  }

  /** For each key, in order, the serial number that it was given, or {@link #NOTHING}. */
  record Found(List<Long> sequences) implements Reply {
    public static final long NOTHING = -1;

    public boolean has(int index) {
      return sequences.get(index) != NOTHING;
    }
  }

  /**
   * Messages, or the room that they need.
   *
   * @param neededBytes if not 0, the call's {@link Allowance} was too small, and it did nothing
   */
  record Messages(List<Message> messages, int neededBytes) implements Reply {
    public Messages(List<Message> messages) {
      this(messages, 0);
    }

    public static Messages needing(int bytes) {
      return new Messages(List.of(), bytes);
    }
  }

  /** A verdict for each receipt, in order. */
  record Verdicts(List<Verdict> verdicts) implements Reply {}

  enum Verdict {
    OK,
    /** A later claim, a purge or a move has voided the receipt, which never deleted the message. */
    STALE_RECEIPT,
    /** A visibility change after the delete with this receipt. */
    ALREADY_DELETED,
    /** The receipt's timeout is over, in a FIFO queue. */
    LAPSED,
    /** The change would hide the message for more than 12 hours from its receive. */
    PAST_LIMIT,
    /** The message is gone, and so is the record of which receipt deleted it, if any did. */
    FORGOTTEN,
    /** The receipt is of no use now, but an earlier attempt at this call may have used it. */
    UNKNOWN,
    /** The change may be older than one that was made. It has done nothing. */
    OVERTAKEN,
    /** Likewise, but an earlier attempt at this call may have been made. No shard says this. */
    OVERTAKEN_IN_DOUBT;

    /**
     * What the verdict proves if an earlier attempt went unanswered. The record shows whether a
     * delete won, but a change of visibility leaves no trace of who made it.
     */
    public Verdict afterUnansweredAttempt(boolean deletes) {
      if (this == OVERTAKEN || this == OVERTAKEN_IN_DOUBT) return OVERTAKEN_IN_DOUBT;
      return this == OK || (deletes && this != FORGOTTEN) ? this : UNKNOWN;
    }
  }

  /** From version 9, the age may be {@link Figures#UNKNOWN}. */
  record Counts(long visible, long inFlight, long delayed, long oldestAgeMillis, long storedBytes)
      implements Reply {
    public static final Counts NONE = new Counts(0, 0, 0, 0, 0);

    public Counts plus(Counts other) {
      return new Counts(
          visible + other.visible,
          inFlight + other.inFlight,
          delayed + other.delayed,
          Figures.older(oldestAgeMillis, other.oldestAgeMillis),
          storedBytes + other.storedBytes);
    }
  }

  /**
   * A page of a listing.
   *
   * @param resumeAfter where the next page starts, or 0 after the last page
   * @param lastSequence of the part's newest message just now
   */
  record Listing(List<Listed> messages, long resumeAfter, long lastSequence) implements Reply {}

  /**
   * A page of a search. Its last sequence number is the one at which the search of this part ends.
   *
   * @param searched how many live messages it covers
   * @param unreadable how many of those could not be tested
   */
  record Matches(Listing page, int searched, int unreadable) implements Reply {}

  /** What has become of a {@link Call.Remove}. */
  record Removal(Removal.Outcome outcome) implements Reply {
    public enum Outcome {
      /** Now, or by an earlier attempt. A redrive's move may still be under way. */
      DONE,
      /** The message is there, at another revision. */
      CHANGED,
      /** Something else has taken it. */
      GONE,
      /** It is gone, and nothing says what took it. */
      FORGOTTEN,
      /** It has no queue to go back to. */
      NO_SOURCE
    }
  }

  /**
   * One message of a listing.
   *
   * @param hiddenMillis what is left of its lease or delay; 0 if it is visible, or is being moved
   */
  record Listed(
      long sequence,
      Message.State state,
      long hiddenMillis,
      int receiveCount,
      int payloadBytes,
      Message.@Nullable Origin origin,
      long serial) {
    /** A message of its stream's first epoch. */
    public Listed(
        long sequence,
        Message.State state,
        long hiddenMillis,
        int receiveCount,
        int payloadBytes,
        Message.@Nullable Origin origin) {
      this(sequence, state, hiddenMillis, receiveCount, payloadBytes, origin, sequence);
    }

    public Listed from(Message.@Nullable Origin past, int moreReceives, int bytes) {
      return new Listed(
          sequence, state, hiddenMillis, receiveCount + moreReceives, bytes, past, serial);
    }

    public Listed withSerial(long number) {
      return new Listed(sequence, state, hiddenMillis, receiveCount, payloadBytes, origin, number);
    }
  }

  /**
   * What has become of a purge at one part.
   *
   * @param attempt the {@link com.tidewell.tideq.base.AttemptTag} of the request that began it
   */
  record Purged(Standing standing, long attempt) implements Reply {
    public enum Standing {
      /** This call's purge is done here. */
      OWN,
      /** So is a recent one that it cannot be told from, which other parts may still lack. */
      POSSIBLY_OWN,
      /** It has begun nothing, and never will. */
      BARRED,
      /** As {@link #POSSIBLY_OWN}, but so long ago that other parts may have forgotten it. */
      POSSIBLY_OWN_LONG_AGO
    }
  }

  /** The queue's last ten tasks or more, the newest first. */
  record Redrives(List<Redrive> tasks) implements Reply {
    public Optional<Redrive> find(long id) {
      return tasks.stream().filter(task -> task.id() == id).findFirst();
    }
  }

  /**
   * What a part holds for a move task.
   *
   * @param isBusy whether it has an active task
   */
  record Extent(Part part, long lastSequence, long visible, boolean isBusy, @Nullable Hidden hidden)
      implements Reply {}

  /** What has become of a start, and the ID of the task that stands for it, or 0. */
  record Started(Decision decision, long task) implements Reply {
    public enum Decision {
      /** Now, or by an earlier attempt. */
      STARTED,
      /** Another attempt may have started a task, and a second could take newer messages. */
      MAY_BE_RETRY,
      /** Another task is active. */
      BUSY,
      /** The queue has no room to remember the request. */
      TOO_MANY
    }
  }

  /**
   * How far a task has come in a part.
   *
   * @param isSpent whether the step will begin no more moves
   * @param moved how many of the task's messages have arrived, in all its steps
   * @param moving how many more are on their way
   */
  record Stepped(boolean isSpent, long moved, long moving, Stepped.Outcome outcome)
      implements Reply {
    public enum Outcome {
      GOES_ON,
      /** It waits for moves under way, or for messages that stand behind one in flight. */
      HELD_UP,
      DRAINED,
      /** The next message was sent straight here, so it has nowhere to go back to. */
      NO_SOURCE,
      /** Only messages whose bodies could not be read are left. */
      UNREADABLE,
      DESTINATION_GONE
    }
  }

  /** The first {@code count} messages are stored. The rest never will be: the queue is gone. */
  record Admitted(int count) implements Reply {}

  /** The highest number taken from a source, or 0, as of that time in the target's stream. */
  record Arrivals(long lastNumber, long streamMillis) implements Reply {}

  /** The next page starts after {@code resumeAfter}, unless that is 0. */
  record Subjects(List<Subject> subjects, long resumeAfter) implements Reply {}

  /** What a shard knows of the queue that has a subject. */
  record Subject(long subject, @Nullable Owner owner, Rules rules) implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.number(subject).bool(owner != null);
      if (owner != null) out.value(owner);
      out.value(rules);
    }

    static Subject decode(Decoder in) {
      return new Subject(in.number(), in.bool() ? Owner.decode(in) : null, Rules.decode(in));
    }
  }

  /**
   * For each move, in order, how it stands at its target.
   *
   * @param losses how many the target's shard has accepted
   * @param streamMillis the time in the target's stream as of which this is so
   * @param appliedIndex how much of that stream's log holds them
   * @param heldByAll how much of it every replica has
   */
  record Moves(
      List<Arrival> arrivals, long losses, long streamMillis, long appliedIndex, long heldByAll)
      implements Reply {}

  /**
   * How one move stands.
   *
   * @param sequence the message's in the target. It is 0 unless it is {@code TAKEN}.
   */
  record Arrival(Stage stage, long sequence) {
    public static final Arrival ABSENT = new Arrival(Stage.ABSENT, 0);
    public static final Arrival SETTLED = new Arrival(Stage.SETTLED, 0);

    public enum Stage {
      /** The target has never taken it, or has lost it. */
      ABSENT,
      /** A majority of the target's replicas has it. */
      TAKEN,
      /** All of them have it, or it has ended there. The source's body is needed no more. */
      SETTLED
    }

    public static Arrival taken(long sequence) {
      return new Arrival(Stage.TAKEN, sequence);
    }

    public boolean isSettled() {
      return stage == Stage.SETTLED;
    }

    public boolean isAbsent() {
      return stage == Stage.ABSENT;
    }
  }

  /** Empty after the last. A list that is not yet whole must be asked for again, from its start. */
  record TakenMoves(List<TakenMove> moves, long losses, boolean isWhole) implements Reply {}

  /** The source and the target are subjects. The tag and the memo are as in {@link Call.Moved}. */
  record TakenMove(long source, long target, long number, Arrival arrival, long tag, Bytes memo) {}

  /**
   * A page of a filter of dedup keys. It is empty if the shard has none to give now.
   *
   * @param losses how many the shard has accepted. A filter holds only until the next.
   * @param scope a key is tested as its high half XOR this
   */
  record Keys(long losses, long scope, int filterBytes, Bytes page) implements Reply {
    public static Keys none(long losses) {
      return new Keys(losses, 0, 0, Bytes.EMPTY);
    }
  }

  /** Unless the list is whole, any other subject may be owed messages too. */
  record Owed(List<Long> subjects, boolean isWhole) implements Reply {}

  /** With the number of losses that the source's shard has accepted. */
  record MoveFloor(long number, long losses) implements Reply {}

  /** A queue for which nothing waits is left out. */
  record Backlogs(List<Backlog> backlogs) implements Reply {}

  /** A part of which the shard cannot tell just now is left out. */
  record PartFigures(List<Figures> parts) implements Reply {}

  /** The oldest first. The last is of the period that is still open. */
  record Samples(List<Sample> samples) implements Reply {}

  /** Any call may get this. */
  record Refused(Refusal refusal) implements Reply {}

  /** Any call may get this: try again, at that node if it is not 0. It may have taken effect. */
  record Retry(int leader) implements Reply {}

  @Override
  default void encode(Encoder out) {
    ReplyCodec.encode(out, this);
  }

  static Reply decode(Decoder in) {
    return ReplyCodec.decode(in);
  }
}
