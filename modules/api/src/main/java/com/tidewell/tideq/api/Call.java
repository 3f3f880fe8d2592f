package com.tidewell.tideq.api;

import com.tidewell.tideq.api.retry.AttemptStamp;
import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.api.retry.TaskRequest;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.SleepTag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An operation on one part of a queue, and the reply that it has. Every call is safe to repeat. The
 * data path makes no such records: it writes and reads the same wire form through the frames, such
 * as {@link SendFrame}.
 */
public sealed interface Call<R extends Reply> extends Encodable {
  /** Appends the messages in order. */
  record Send(List<Outgoing> messages) implements Call<Reply.Sent> {}

  /** One message to send, with its {@link SentTag}. */
  record Outgoing(DedupKey key, long tag, Bytes payload) {
    public Outgoing(DedupKey key, int delaySeconds, long group, Bytes payload) {
      this(key, SentTag.of(group, delaySeconds), payload);
    }

    public int delaySeconds() {
      return SentTag.delaySeconds(tag) + SleepTag.seconds(tag);
    }
  }

  /** A call whose reply carries messages. */
  sealed interface Fetch extends Call<Reply.Messages> {
    Allowance allowance();

    Fetch within(Allowance other);
  }

  /**
   * Claims up to {@code max} messages, waiting up to {@code waitMillis} for the first.
   *
   * @param attempt not 0, and the same for every attempt at this call
   * @param replay whether an earlier attempt may have claimed messages, to be returned again
   * @param hurried whether it must not stay past its wait for a move or for another call
   * @param stamp an {@link AttemptStamp}. Its hash is 0 unless several calls can share the attempt.
   * @param recipient null if the caller takes any payload
   */
  record Receive(
      int max,
      int visibilitySeconds,
      int waitMillis,
      long attempt,
      boolean replay,
      Allowance allowance,
      boolean hurried,
      long stamp,
      @Nullable Recipient recipient)
      implements Fetch {
    /**
     * How long past its wait a receive stays for a search or a move that it has begun, and for
     * messages that another call has reserved and may not take.
     */
    public static final long OVERTIME_MILLIS = 1000;

    public Receive(
        int max,
        int visibilitySeconds,
        int waitMillis,
        long attempt,
        boolean replay,
        Allowance allowance,
        boolean hurried,
        long stamp) {
      this(max, visibilitySeconds, waitMillis, attempt, replay, allowance, hurried, stamp, null);
    }

    public Receive(
        int max,
        int visibilitySeconds,
        int waitMillis,
        long attempt,
        boolean replay,
        Allowance allowance) {
      this(max, visibilitySeconds, waitMillis, attempt, replay, allowance, false, replay ? 2 : 1);
    }

    public Receive(int max, int visibilitySeconds, int waitMillis, long attempt, boolean replay) {
      this(max, visibilitySeconds, waitMillis, attempt, replay, Allowance.ANY);
    }

    /** Claims nothing, and is answered as soon as a receive would be likely to get a message. */
    public static Receive watch(int waitMillis) {
      return new Receive(0, 0, waitMillis, 1, false);
    }

    public boolean isWatch() {
      return max == 0;
    }

    @Override
    public Receive within(Allowance other) {
      return new Receive(
          max, visibilitySeconds, waitMillis, attempt, replay, other, hurried, stamp, recipient);
    }

    public Receive to(@Nullable Recipient other) {
      return new Receive(
          max, visibilitySeconds, waitMillis, attempt, replay, allowance, hurried, stamp, other);
    }

    /** The same receive, asked once more. */
    public Receive again(int waitLeftMillis, boolean mayHaveClaimed) {
      return new Receive(
          max,
          visibilitySeconds,
          waitLeftMillis,
          attempt,
          replay || mayHaveClaimed,
          allowance,
          hurried,
          stamp,
          recipient);
    }
  }

  record Delete(List<Receipt> receipts) implements Call<Reply.Verdicts> {}

  /** The stamp is a {@link AttemptStamp}. */
  record ChangeVisibility(List<Change> changes, long stamp) implements Call<Reply.Verdicts> {
    public ChangeVisibility(List<Change> changes) {
      this(changes, AttemptStamp.NONE);
    }
  }

  record Change(Receipt receipt, int visibilitySeconds) {
    /** In place of a timeout: nobody has seen the message, so its receive does not count. */
    public static final int UNSEEN = -2;

    /** The same, and it stays hidden for a few seconds, so that it holds up no others. */
    public static final int UNREADABLE = -3;

    public static boolean undoesAReceive(int visibilitySeconds) {
      return visibilitySeconds == UNSEEN || visibilitySeconds == UNREADABLE;
    }
  }

  record Count() implements Call<Reply.Counts> {}

  /**
   * Lists live messages in the order of their sequence numbers, without their bodies.
   *
   * @param followsDeadLetters whether the listing has shown dead letters of another part, which may
   *     be messages that are still leaving this one. Only shards of version 6 need to be told.
   */
  record ListMessages(long afterSequence, int max, boolean followsDeadLetters)
      implements Call<Reply.Listing> {
    public ListMessages(long afterSequence, int max) {
      this(afterSequence, max, false);
    }
  }

  /** Reads a message without claiming it. The reply is empty if it is gone. */
  record Get(long serial, Allowance allowance) implements Fetch {
    public Get(long serial) {
      this(serial, Allowance.ANY);
    }

    @Override
    public Get within(Allowance other) {
      return new Get(serial, other);
    }
  }

  /** Like {@link Get}, for a dead letter by its ID. It searches the queue's index. */
  record FindDeadLetter(long idSubject, long idSequence, Allowance allowance) implements Fetch {
    public FindDeadLetter(long idSubject, long idSequence) {
      this(idSubject, idSequence, Allowance.ANY);
    }

    @Override
    public FindDeadLetter within(Allowance other) {
      return new FindDeadLetter(idSubject, idSequence, other);
    }
  }

  /**
   * Lists the live messages that match, among as many as the shard reads in a moment.
   *
   * @param throughSequence no later message is read. 0 stands for the part's newest.
   * @param criteria for the shard's {@link Matcher}
   */
  record Search(long afterSequence, long throughSequence, int max, Bytes criteria)
      implements Call<Reply.Matches> {}

  /**
   * Deletes or redrives one message, if its record still has the revision at which a {@link Get}
   * showed it as not in flight.
   *
   * @param destination null to send a dead letter back to its source
   */
  record Remove(long serial, long revision, boolean redrives, @Nullable Part destination)
      implements Call<Reply.Removal> {
    public static Remove deleting(Message read) {
      return new Remove(read.serial(), read.claim(), false, null);
    }

    public static Remove redriving(Message read, @Nullable Part destination) {
      return new Remove(read.serial(), read.claim(), true, destination);
    }
  }

  /**
   * Purges a part, or finishes the purge that this call may be a retry of.
   *
   * @param byName the call's key in any queue of this name. The shard keeps it for as long as a
   *     signature lasts, and bars the call wherever it has no mark. Null if the call has no ID, or
   *     the cluster's upgrade is not finalized.
   * @param mayBegin if not, it is barred unless it has begun here
   */
  record Purge(DedupKey key, @Nullable DedupKey byName, boolean mayBegin)
      implements Call<Reply.Purged> {
    public Purge(DedupKey key) {
      this(key, null, true);
    }
  }

  /** Looks for earlier sends with these keys, and stores nothing. */
  record FindSends(List<DedupKey> keys) implements Call<Reply.Found> {}

  /**
   * Reads a page of a filter with the keys of all sends and retried receives that a part took under
   * earlier routes.
   *
   * @param mostKeys no filter of more is worth its cost to the caller
   */
  record ReadKeys(long mostKeys, int fromByte) implements Call<Reply.Keys> {}

  /** Gives no page, but a quorum confirms the number of losses. */
  record ConfirmKeys() implements Call<Reply.Keys> {}

  /** Looks for an earlier purge that has either key or bars it, and purges nothing. */
  record FindPurge(DedupKey key, @Nullable DedupKey byName) implements Call<Reply.Found> {
    public FindPurge(DedupKey key) {
      this(key, null);
    }
  }

  /**
   * Looks for the first message that a receive's earlier attempts hold, and claims nothing. Those
   * with an earlier stamp claim nothing more in this part. It is refused as OVERTAKEN if the shard
   * has seen a later one, even once the queue is deleted.
   */
  record FindClaim(long attempt, long stamp) implements Call<Reply.Found> {
    /** It has no order among attempts, so 0.2.0 takes it for a plain search. */
    private static final long OF_ANY_AGE = AttemptStamp.anonymous(Long.MIN_VALUE);

    /** Also finds a claim that is not replayed. If it cannot rule one out, it names a message. */
    public static FindClaim ofAnyAge(long attempt) {
      return new FindClaim(attempt, OF_ANY_AGE);
    }

    public boolean isOfAnyAge() {
      return stamp == OF_ANY_AGE;
    }
  }

  /** Confirms with a quorum that the route is current. */
  record Check() implements Call<Reply.Done> {}

  /**
   * Gives a page of the shard's subjects that are configured and not dropped. It needs no route.
   */
  record ListSubjects(long afterSubject) implements Call<Reply.Subjects> {}

  /** From a follower: that tenant has spent its share of the follower's memory. */
  record Crowded(long account) implements Call<Reply.Done> {}

  /**
   * Commits the request's version, with these rules, in both of the shard's groups.
   *
   * @param owner claims the subject, or has the call refused as SUBJECT_TAKEN. Null until the
   *     cluster's upgrade is finalized.
   * @param held whether moves to the queue must wait for a later version
   */
  record Configure(@Nullable Owner owner, Rules rules, boolean held) implements Call<Reply.Done> {
    public Configure(Rules rules) {
      this(null, rules, false);
    }
  }

  /**
   * Seals the subject and closes all its messages for good.
   *
   * @param owner as in {@link Configure}. Another queue's subject is left alone.
   */
  record Drop(@Nullable Owner owner) implements Call<Reply.Done> {
    public Drop() {
      this(null);
    }
  }

  /** Asks what a move task would have to do in this part. */
  record Measure() implements Call<Reply.Extent> {}

  /**
   * Starts a move task, on a queue's first part.
   *
   * @param destination null to send each message back to its own source
   * @param destinationName empty if there is no destination
   * @param perSecond 0 for the default
   * @param otherParts as they were measured during the client's call
   * @param mayBegin if not, it only finds the task that an earlier attempt has started
   */
  record StartTask(
      TaskRequest request,
      @Nullable Part destination,
      String destinationName,
      int perSecond,
      List<Reply.Extent> otherParts,
      boolean mayBegin)
      implements Call<Reply.Started> {
    /** On a queue of one part. */
    public StartTask(long id, @Nullable Part destination, int perSecond) {
      this(new TaskRequest(id), destination, "", perSecond, List.of(), true);
    }
  }

  /**
   * From a move task to a part: begin up to {@code max} moves, unless this step or a later one has
   * been spent. With a {@code max} of 0 it is spent on nothing.
   *
   * @param through no later message may move
   * @param toMove how many of the part's messages were visible as the task began
   * @param hidden null if all were, or if it began before version 8
   */
  record MoveStep(
      long task,
      long number,
      @Nullable Part destination,
      long through,
      long toMove,
      int max,
      @Nullable Hidden hidden)
      implements Call<Reply.Stepped> {}

  /**
   * Version 6's start of one part's share of a task. The reply lacks {@code id} if another is
   * active or {@linkplain Redrive#mayBeFrom may be this call's}.
   *
   * @param id the same for every attempt at this call
   * @param destination null to send each message back to its own source
   * @param perSecond 0 for the default
   * @param inAllParts as in {@link Redrive}
   */
  record StartRedrive(
      long id, @Nullable Part destination, int perSecond, long inAllParts, Redrive.Start start)
      implements Call<Reply.Redrives> {}

  /**
   * Stops the task if it is running.
   *
   * @param barsStart for a task of version 6: whether a part that lacks the task records it as
   *     cancelled, so that a start which is still under way does nothing
   */
  record CancelRedrive(long id, boolean barsStart) implements Call<Reply.Redrives> {
    public CancelRedrive(long id) {
      this(id, false);
    }
  }

  /** Gives a part's tasks. */
  record ListRedrives() implements Call<Reply.Redrives> {}

  /** As {@link Move}, for moves that began before version 7. Their numbers must rise. */
  record Admit(@Nullable Owner owner, long sourceSubject, List<Moved> messages)
      implements Call<Reply.Admitted> {}

  /** Asks how far the {@link Admit}s from that source have come, and stores nothing. */
  record FindArrivals(long sourceSubject) implements Call<Reply.Arrivals> {}

  /**
   * Takes messages from another engine, in order, and each once. One that is {@code ABSENT} never
   * will be taken: the queue is gone.
   *
   * @param owner the source's, if it has one. No move leaves its account.
   * @param losses how many the source's shard has accepted
   * @param lossesAllowed it is refused if the target's shard has accepted more, which may have
   *     undone moves that these must not overtake
   * @param inOrder whether the source sends each number only after all lower ones, whatever it
   *     loses
   */
  record Move(
      @Nullable Owner owner,
      Part source,
      long losses,
      long lossesAllowed,
      boolean inOrder,
      List<Moved> messages)
      implements Call<Reply.Moves> {
    public Move(
        @Nullable Owner owner, Part source, long losses, long lossesAllowed, List<Moved> messages) {
      this(owner, source, losses, lossesAllowed, false, messages);
    }
  }

  /**
   * Asks a source's shard, under any subject, whether its leader still waits for the answer to a
   * {@link Move} of those numbers. If not, it is refused as OVERTAKEN.
   */
  record ConfirmMoves(long sourceSubject, Part target, List<Long> numbers)
      implements Call<Reply.Done> {
    public static ConfirmMoves of(Move batch, Part target) {
      var numbers = batch.messages().stream().map(Moved::number).toList();
      return new ConfirmMoves(batch.source().subject(), target, numbers);
    }
  }

  /** Asks what has become of those moves, and stores nothing. */
  record FindMoves(Part source, long losses, List<Sought> moves) implements Call<Reply.Moves> {}

  /**
   * One move, with the sequence number that the target said it gave the message. 0 is "not known".
   */
  record Sought(long number, long sequence) {}

  /**
   * Asks a shard, under any subject, for the next moves that it has taken from another.
   *
   * @param afterNumber a held move's number. The others come by target and sequence number there.
   */
  record ListMoves(
      int sourceShard, Which which, long afterSource, long afterTarget, long afterNumber)
      implements Call<Reply.TakenMoves> {
    public enum Which {
      /** Those that its stream has. */
      HELD,
      /** Those that only its state store still knows. */
      LOST,
      /** Lost ones whose source it cannot tell, so that they may be any shard's. */
      GAPS;

      static final Which[] ALL = values();
    }
  }

  /**
   * Asks a shard, under any subject, whether it is level: it has made good its own losses, has no
   * backlog of moves, and every replica has all that it has now. If not, it is refused as
   * OVERLOADED.
   */
  record CheckLevel() implements Call<Reply.Done> {}

  /**
   * Has a shard, under any subject, make the moves and the topics' copies again that another's loss
   * has undone. It is refused as OVERLOADED if that takes more than a moment, and goes on
   * meanwhile.
   *
   * @param losses how many that other shard's stream has been through
   */
  record RepeatMoves(int targetShard, long losses) implements Call<Reply.Done> {}

  /** The same, but it answers at once, with the queues that it has yet to make whole. */
  record ListOwed(int targetShard, long losses) implements Call<Reply.Owed> {}

  /**
   * Asks a shard, under any subject, which of the other's queues may yet get copies of what was
   * published before its own last loss.
   */
  record ListTails(int targetShard) implements Call<Reply.Owed> {}

  /** Asks a source up to which number no replica of it can still make a move. */
  record FindMoveFloor() implements Call<Reply.MoveFloor> {}

  /** Asks a topic what waits for each of its queues. */
  record ListBacklogs() implements Call<Reply.Backlogs> {}

  /** Asks a shard about many of its parts. It needs no route. */
  record ReadFigures(List<Identified> parts) implements Call<Reply.PartFigures> {}

  /** A subject, and the ID of the queue that is taken to have it. */
  record Identified(long subject, long queueId) {}

  /** Asks for a part's last day. */
  record ReadHistory() implements Call<Reply.Samples> {}

  /**
   * A message in the engine's own format.
   *
   * @param memo comes back when the move is listed. An {@link Admit} has none.
   */
  record Moved(long number, long tag, Bytes body, Bytes memo) {
    public Moved(long number, long tag, Bytes body) {
      this(number, tag, body, Bytes.EMPTY);
    }
  }

  @Override
  default void encode(Encoder out) {
    CallCodec.encode(out, this);
  }

  static Call<?> decode(Decoder in) {
    return CallCodec.decode(in);
  }

  /** Reads what follows the head. */
  static Call<?> decode(CallHead head, Decoder in) {
    return CallCodec.decode(head, in);
  }
}
