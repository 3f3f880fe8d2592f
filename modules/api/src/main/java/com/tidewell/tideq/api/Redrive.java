package com.tidewell.tideq.api;

import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.CallLimits;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A task that drains a dead-letter queue, as a part lists it. For a task of version 6 or older this
 * is also the stored form, and covers that part's share alone. Only those use {@code inAllParts},
 * {@code lastSequence}, {@code queueVersion} and most of {@code start}.
 *
 * @param destination null if each message goes back to its own source
 * @param perSecond 0 if the tenant set no rate
 * @param toMove the messages that the queue held when the task began
 * @param inAllParts the same for all parts of a wide queue, which share the rate; else 0
 * @param lastSequence the part's newest message when the task began; it moves no later one
 * @param queueVersion as the part had it when the task began
 */
public record Redrive(
    long id,
    Status status,
    @Nullable Part destination,
    int perSecond,
    long moved,
    long toMove,
    long inAllParts,
    long startedWallMillis,
    Start start,
    long lastSequence,
    long queueVersion)
    implements Encodable {
  /**
   * The {@link #lastSequence} of a task of storage format 2 or older, and the {@link #queueVersion}
   * of one of format 4 or older.
   */
  public static final long UNBOUNDED = Long.MAX_VALUE;

  private static final List<Status> GRAVEST_FIRST =
      List.of(
          Status.RUNNING,
          Status.CANCELLING,
          Status.FAILED_DESTINATION_GONE,
          Status.FAILED_NO_SOURCE,
          Status.FAILED_UNREADABLE,
          Status.CANCELLED,
          Status.COMPLETED);

  private static final int HAS_DESTINATION = 1;
  private static final int HAS_START = 2;
  private static final int HAS_LAST = 4;
  private static final int HAS_VERSION = 8;

  /**
   * By then a call that began a task, and any that raced with it, has reached every part it will.
   */
  private static final long STARTING_MILLIS = 2 * CallLimits.UNDER_WAY_MILLIS;

  /**
   * How a task was started on one part.
   *
   * @param doubtfulCall 0, or a hash of an invocation ID that other calls may share
   * @param part the part's index in its queue
   * @param width how many parts the queue had then
   * @param destinationName empty if there is no destination
   * @param follows 0, or the ID of a task that the caller saw to have ended on all its parts
   */
  public record Start(long doubtfulCall, int part, int width, String destinationName, long follows)
      implements Encodable {
    /** For a task of storage format 2 or older. */
    public static final Start UNKNOWN = new Start(0, 0, Integer.MAX_VALUE, "");

    public Start(long doubtfulCall, int part, int width, String destinationName) {
      this(doubtfulCall, part, width, destinationName, 0);
    }

    /** Whether this is the first of several parts, which decides and answers for them all. */
    public boolean leadsOthers() {
      return part == 0 && width > 1 && !equals(UNKNOWN);
    }

    /** The same start on another part. Only the first needs to know a doubtful call. */
    public Start onPart(int index) {
      return new Start(0, index, width, destinationName, follows);
    }

    @Override
    public void encode(Encoder out) {
      out.fixed64(doubtfulCall).number(part).number(width).text(destinationName).fixed64(follows);
    }

    static Start decode(Decoder in) {
      return new Start(in.fixed64(), in.smallNumber(), in.smallNumber(), in.text(), in.fixed64());
    }
  }

  public enum Status {
    RUNNING,
    COMPLETED,
    CANCELLING,
    CANCELLED,
    /** A destination has been deleted. */
    FAILED_DESTINATION_GONE,
    /** A message was sent straight to the dead-letter queue, so it has no source to go back to. */
    FAILED_NO_SOURCE,
    /** No replica could give some message's body. It stays, with the rest of its FIFO group. */
    FAILED_UNREADABLE;

    public boolean isActive() {
      return this == RUNNING || this == CANCELLING;
    }

    public boolean isCancelled() {
      return this == CANCELLING || this == CANCELLED;
    }

    /** The status of a task that has these two on different parts. */
    public Status graver(Status other) {
      return GRAVEST_FIRST.indexOf(this) < GRAVEST_FIRST.indexOf(other) ? this : other;
    }
  }

  /** Stands for a task that was cancelled before it began on this part. */
  public static Redrive barred(long id, long wallMillis) {
    return new Redrive(
        id, Status.CANCELLED, null, 0, 0, 0, 0, wallMillis, Start.UNKNOWN, 0, UNBOUNDED);
  }

  /** The call that begins this task, a first part's, on another part. */
  public Call.StartRedrive startOn(int part) {
    return new Call.StartRedrive(id, destination, perSecond, inAllParts, start.onPart(part));
  }

  /** It keeps its status if that is final or none is given. A cancelled task never completes. */
  public Redrive changed(@Nullable Status wanted, long newlyMoved) {
    var next = wanted == null || !status.isActive() ? status : wanted;
    return with(
        status == Status.CANCELLING && next == Status.COMPLETED ? Status.CANCELLED : next,
        Math.max(0, moved + newlyMoved),
        toMove);
  }

  /** With another part's share of the same task. */
  public Redrive plus(Redrive other) {
    return with(status.graver(other.status), moved + other.moved, toMove + other.toMove);
  }

  public Redrive withStatus(Status next) {
    return with(next, moved, toMove);
  }

  private Redrive with(Status next, long newMoved, long newToMove) {
    return new Redrive(
        id,
        next,
        destination,
        perSecond,
        newMoved,
        newToMove,
        inAllParts,
        startedWallMillis,
        start,
        lastSequence,
        queueVersion);
  }

  /** Whether a start with that {@link Start#doubtfulCall} may be another attempt at this one's. */
  public boolean mayBeFrom(long doubtfulCall, long wallMillis) {
    return doubtfulCall != 0
        && doubtfulCall == start.doubtfulCall
        && wallMillis - startedWallMillis < AttemptTag.LOCK_OUT_SECONDS * 1000L;
  }

  /**
   * Whether this part must refuse the next task. The first part of a wide queue decides for all,
   * and its own share may have ended before the others have begun.
   */
  public boolean shutsOut(Redrive next) {
    return status.isActive()
        || (start.leadsOthers()
            && next.start.follows != id
            && Math.abs(next.startedWallMillis - startedWallMillis) < STARTING_MILLIS);
  }

  @Override
  public void encode(Encoder out) {
    out.fixed64(id)
        .choice(status)
        .u8(HAS_START | HAS_LAST | HAS_VERSION | (destination == null ? 0 : HAS_DESTINATION));
    if (destination != null) out.value(destination);
    out.number(perSecond).number(moved).number(toMove).number(inAllParts).number(startedWallMillis);
    out.value(start).fixed64(lastSequence).fixed64(queueVersion);
  }

  public static Redrive decode(Decoder in) {
    long id = in.fixed64();
    var status = in.choice(Status.values());
    int flags = in.u8();
    return new Redrive(
        id,
        status,
        (flags & HAS_DESTINATION) != 0 ? Part.decode(in) : null,
        in.smallNumber(),
        in.number(),
        in.number(),
        in.number(),
        in.number(),
        (flags & HAS_START) != 0 ? Start.decode(in) : Start.UNKNOWN,
        (flags & HAS_LAST) != 0 ? in.fixed64() : UNBOUNDED,
        (flags & HAS_VERSION) != 0 ? in.fixed64() : UNBOUNDED);
  }
}
