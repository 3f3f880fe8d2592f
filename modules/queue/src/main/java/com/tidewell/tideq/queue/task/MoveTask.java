package com.tidewell.tideq.queue.task;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Hidden;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Redrive;
import com.tidewell.tideq.api.Redrive.Status;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Invariant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The one record of a task that drains a dead-letter queue. It lies in the queue's first part.
 *
 * <pre>
 * RUNNING ──every share has ended──▶ COMPLETED, or the gravest of their ends
 *    └──▶ CANCELLING ──every share is at rest──▶ CANCELLED
 * </pre>
 *
 * <p>Invariant: a task that has ended has no open step and no move under way, on any part.
 *
 * @param destination null if each message goes back to its own source
 * @param perSecond 0 if the tenant set no rate
 * @param shares of the parts that had visible messages at its start. An ended task has none.
 */
record MoveTask(
    long id,
    Status status,
    @Nullable Part destination,
    String destinationName,
    int perSecond,
    long startedWallMillis,
    long moved,
    long toMove,
    List<Share> shares)
    implements Encodable {
  /**
   * A task's work on one part.
   *
   * @param through the part's newest message when the task began; no later one is moved
   * @param moving how many had begun their moves and not arrived, when the part last answered
   * @param openStep 0, or the number of the one step under which the part may still begin moves
   */
  @SuppressWarnings("EnumOrdinal") // A status is stored so, and shares its byte with a flag.
  record Share(
      Part part,
      long through,
      long toMove,
      @Nullable Hidden hidden,
      long moved,
      long moving,
      long openStep,
      Status status)
      implements Encodable {
    boolean isAtRest() {
      return openStep == 0 && moving == 0;
    }

    Share opened(long step) {
      Invariant.check(openStep == 0, "step %d was opened beside step %d", step, openStep);
      return new Share(part, through, toMove, hidden, moved, moving, step, status);
    }

    /** It ends with that status only if the answer leaves it at rest. */
    Share after(Reply.Stepped answer, Status wanted) {
      long step = answer.isSpent() ? 0 : openStep;
      var next = step == 0 && answer.moving() == 0 ? wanted : Status.RUNNING;
      return new Share(part, through, toMove, hidden, answer.moved(), answer.moving(), step, next);
    }

    /** For a part that is no more. */
    Share abandoned() {
      return new Share(part, through, toMove, hidden, moved, 0, 0, Status.CANCELLED);
    }

    @Override
    public void encode(Encoder out) {
      out.value(part).number(through).number(toMove).number(moved).number(moving);
      Hidden.encodeAfter(out.number(openStep), status.ordinal(), hidden);
    }

    static Share decode(Decoder in) {
      var part = Part.decode(in);
      long through = in.number();
      long toMove = in.number();
      long moved = in.number();
      long moving = in.number();
      long openStep = in.number();
      int last = in.u8();
      var status = Status.values()[last & ~Hidden.FLAG];
      return new Share(
          part, through, toMove, Hidden.decodeAfter(in, last), moved, moving, openStep, status);
    }
  }

  static MoveTask begin(Call.StartTask call, List<Reply.Extent> extents, long wallMillis) {
    var shares =
        extents.stream()
            .filter(part -> part.visible() > 0)
            .map(part ->
                new Share(
                    part.part(),
                    part.lastSequence(),
                    part.visible(),
                    part.hidden(),
                    0,
                    0,
                    0,
                    Status.RUNNING))
            .toList();
    return new MoveTask(
            call.request().id(),
            Status.RUNNING,
            call.destination(),
            call.destinationName(),
            call.perSecond(),
            wallMillis,
            0,
            shares.stream().mapToLong(Share::toMove).sum(),
            shares)
        .with(Status.RUNNING, shares);
  }

  /** Whether the task cannot end before it has heard more from that share's part. */
  boolean awaits(Share share) {
    return status == Status.RUNNING ? share.status.isActive() : !share.isAtRest();
  }

  boolean hasOpenStep() {
    return shares.stream().anyMatch(share -> share.openStep != 0);
  }

  MoveTask cancelled() {
    return status == Status.RUNNING ? with(Status.CANCELLING, shares) : this;
  }

  /** Changes nothing unless it has that share still. */
  MoveTask replacing(Share seen, Share next) {
    int index = shares.indexOf(seen);
    if (index < 0) return this;
    var changed = new ArrayList<>(shares);
    changed.set(index, next);
    return with(status, changed);
  }

  Redrive asListed() {
    var start = new Redrive.Start(0, 0, 1, destinationName);
    return new Redrive(
        id,
        status,
        destination,
        perSecond,
        moved,
        Math.max(toMove, moved),
        0,
        startedWallMillis,
        start,
        0,
        0);
  }

  private MoveTask with(Status active, List<Share> next) {
    boolean isAtRest = next.stream().allMatch(Share::isAtRest);
    var result =
        active == Status.CANCELLING
            ? (isAtRest ? Status.CANCELLED : active)
            : next.stream().map(Share::status).reduce(Status.COMPLETED, Status::graver);
    Invariant.check(result.isActive() || isAtRest, "a move task ended with work under way");
    return new MoveTask(
        id,
        result,
        destination,
        destinationName,
        perSecond,
        startedWallMillis,
        next.stream().mapToLong(Share::moved).sum(),
        toMove,
        result.isActive() ? next : List.of());
  }

  @Override
  public void encode(Encoder out) {
    out.fixed64(id).choice(status).bool(destination != null);
    if (destination != null) out.value(destination);
    out.text(destinationName).number(perSecond).number(startedWallMillis);
    out.number(moved).number(toMove).list(shares);
  }

  static MoveTask decode(Decoder in) {
    return new MoveTask(
        in.fixed64(),
        in.choice(Status.values()),
        in.bool() ? Part.decode(in) : null,
        in.text(),
        in.smallNumber(),
        in.number(),
        in.number(),
        in.number(),
        in.list(Share::decode));
  }
}
