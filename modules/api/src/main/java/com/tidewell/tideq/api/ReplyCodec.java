package com.tidewell.tideq.api;

import com.tidewell.tideq.api.metrics.Figures;
import com.tidewell.tideq.api.metrics.Sample;
import com.tidewell.tideq.api.topic.Backlog;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Turns {@link Reply} records into the wire form and back: a {@link ReplyKind}, then the rest. */
final class ReplyCodec {
  private static final Refusal[] REFUSALS = Refusal.values();

  private ReplyCodec() {}

  static void encode(Encoder out, Reply reply) {
    switch (reply) {
      case Reply.Done _ -> out.choice(ReplyKind.DONE);
      case Reply.Sent sent -> {
        SentFrame.begin(out, sent.sequences().size());
        for (long serial : sent.sequences()) SentFrame.add(out, serial);
      }
      case Reply.Found found ->
          out.choice(ReplyKind.FOUND).list(found.sequences(), Encoder::signed);
      case Reply.Messages(var messages, int neededBytes) -> {
        MessagesFrame.begin(out, messages.size(), neededBytes);
        for (var message : messages) message(out, message);
      }
      case Reply.Verdicts(var verdicts) -> {
        VerdictsFrame.begin(out, verdicts.size());
        for (var verdict : verdicts) VerdictsFrame.add(out, verdict);
      }
      case Reply.Counts counts -> {
        out.choice(ReplyKind.COUNTS).number(counts.visible()).number(counts.inFlight());
        out.number(counts.delayed()).number(counts.oldestAgeMillis()).number(counts.storedBytes());
      }
      case Reply.Listing page -> listing(out.choice(ReplyKind.LISTING), page);
      case Reply.Matches(var page, int searched, int unreadable) -> {
        listing(out.choice(ReplyKind.MATCHES), page);
        out.number(searched).number(unreadable);
      }
      case Reply.Removal removal -> out.choice(ReplyKind.REMOVAL).choice(removal.outcome());
      case Reply.Redrives redrives -> out.choice(ReplyKind.REDRIVES).list(redrives.tasks());
      case Reply.Purged purged ->
          out.choice(ReplyKind.PURGED).choice(purged.standing()).fixed64(purged.attempt());
      case Reply.Admitted admitted -> out.choice(ReplyKind.ADMITTED).number(admitted.count());
      case Reply.Arrivals arrivals ->
          out.choice(ReplyKind.ARRIVALS)
              .number(arrivals.lastNumber())
              .number(arrivals.streamMillis());
      case Reply.Extent extent -> extent(out.choice(ReplyKind.EXTENT), extent);
      case Reply.Started started ->
          out.choice(ReplyKind.STARTED).choice(started.decision()).fixed64(started.task());
      case Reply.Stepped step -> {
        out.choice(ReplyKind.STEPPED).bool(step.isSpent()).number(step.moved());
        out.number(step.moving()).choice(step.outcome());
      }
      case Reply.Subjects page ->
          out.choice(ReplyKind.SUBJECTS).list(page.subjects()).number(page.resumeAfter());
      case Reply.Moves moves ->
          out.choice(ReplyKind.MOVES)
              .list(moves.arrivals(), ReplyCodec::arrival)
              .number(moves.losses())
              .number(moves.streamMillis())
              .number(moves.appliedIndex())
              .number(moves.heldByAll());
      case Reply.TakenMoves taken ->
          out.choice(ReplyKind.TAKEN_MOVES)
              .list(taken.moves(), ReplyCodec::takenMove)
              .number(taken.losses())
              .bool(taken.isWhole());
      case Reply.Keys keys -> {
        out.choice(ReplyKind.KEYS).number(keys.losses()).fixed64(keys.scope());
        out.number(keys.filterBytes()).bytes(keys.page());
      }
      case Reply.Owed owed ->
          out.choice(ReplyKind.OWED).list(owed.subjects(), Encoder::number).bool(owed.isWhole());
      case Reply.MoveFloor floor ->
          out.choice(ReplyKind.MOVE_FLOOR).number(floor.number()).number(floor.losses());
      case Reply.Backlogs all -> out.choice(ReplyKind.BACKLOGS).list(all.backlogs());
      case Reply.Refused refused -> out.choice(ReplyKind.REFUSED).choice(refused.refusal());
      case Reply.PartFigures all -> out.choice(ReplyKind.PART_FIGURES).list(all.parts());
      case Reply.Samples all -> out.choice(ReplyKind.SAMPLES).list(all.samples());
      case Reply.Retry retry -> out.choice(ReplyKind.RETRY).number(retry.leader());
    }
  }

  static Reply decode(Decoder in) {
    var kind = ReplyKind.peek(in);
    if (kind != ReplyKind.SENT && kind != ReplyKind.MESSAGES && kind != ReplyKind.VERDICTS)
      in.skip(1);
    return switch (kind) {
      case DONE -> new Reply.Done();
      case SENT -> new Reply.Sent(repeat(SentFrame.open(in), () -> SentFrame.nextSerial(in)));
      case FOUND -> new Reply.Found(in.list(Decoder::signed));
      case MESSAGES -> messages(in);
      case VERDICTS ->
          new Reply.Verdicts(repeat(VerdictsFrame.open(in), () -> VerdictsFrame.nextVerdict(in)));
      case COUNTS ->
          new Reply.Counts(in.number(), in.number(), in.number(), in.number(), in.number());
      case LISTING -> listing(in);
      case MATCHES -> new Reply.Matches(listing(in), in.smallNumber(), in.smallNumber());
      case REMOVAL -> new Reply.Removal(in.choice(Reply.Removal.Outcome.values()));
      case REDRIVES -> new Reply.Redrives(in.list(Redrive::decode));
      case PURGED -> new Reply.Purged(in.choice(Reply.Purged.Standing.values()), in.fixed64());
      case ADMITTED -> new Reply.Admitted(in.smallNumber());
      case ARRIVALS -> new Reply.Arrivals(in.number(), in.number());
      case EXTENT -> extent(in);
      case STARTED -> new Reply.Started(in.choice(Reply.Started.Decision.values()), in.fixed64());
      case STEPPED ->
          new Reply.Stepped(
              in.bool(), in.number(), in.number(), in.choice(Reply.Stepped.Outcome.values()));
      case SUBJECTS -> new Reply.Subjects(in.list(Reply.Subject::decode), in.number());
      case MOVES ->
          new Reply.Moves(
              in.list(ReplyCodec::arrival), in.number(), in.number(), in.number(), in.number());
      case TAKEN_MOVES ->
          new Reply.TakenMoves(in.list(ReplyCodec::takenMove), in.number(), in.bool());
      case KEYS -> new Reply.Keys(in.number(), in.fixed64(), in.smallNumber(), in.bytes());
      case OWED -> new Reply.Owed(in.list(Decoder::number), in.bool());
      case MOVE_FLOOR -> new Reply.MoveFloor(in.number(), in.number());
      case BACKLOGS -> new Reply.Backlogs(in.list(Backlog::decode));
      case REFUSED -> new Reply.Refused(in.choice(REFUSALS));
      case PART_FIGURES -> new Reply.PartFigures(in.list(Figures::decode));
      case SAMPLES -> new Reply.Samples(in.list(Sample::decode));
      case RETRY -> new Reply.Retry(in.smallNumber());
    };
  }

  static void extent(Encoder out, Reply.Extent extent) {
    out.value(extent.part()).number(extent.lastSequence()).number(extent.visible());
    Hidden.encodeAfter(out, extent.isBusy() ? 1 : 0, extent.hidden());
  }

  static Reply.Extent extent(Decoder in) {
    var part = Part.decode(in);
    long last = in.number();
    long visible = in.number();
    int flags = in.u8();
    return new Reply.Extent(part, last, visible, (flags & 1) != 0, Hidden.decodeAfter(in, flags));
  }

  private static void arrival(Encoder out, Reply.Arrival arrival) {
    out.choice(arrival.stage()).number(arrival.sequence());
  }

  private static Reply.Arrival arrival(Decoder in) {
    return new Reply.Arrival(in.choice(Reply.Arrival.Stage.values()), in.number());
  }

  private static void takenMove(Encoder out, Reply.TakenMove move) {
    out.number(move.source()).number(move.target()).number(move.number());
    arrival(out, move.arrival());
    out.number(move.tag()).bytes(move.memo());
  }

  private static Reply.TakenMove takenMove(Decoder in) {
    return new Reply.TakenMove(
        in.number(), in.number(), in.number(), arrival(in), in.number(), in.bytes());
  }

  private static <T> List<T> repeat(int count, Supplier<T> next) {
    var items = new ArrayList<T>();
    for (int i = 0; i < count; i++) items.add(next.get());
    return items;
  }

  private static void message(Encoder out, Message message) {
    MessagesFrame.add(
        out,
        message.sequence(),
        message.serial(),
        message.state(),
        message.claim(),
        message.receiveCount(),
        message.firstReceiveWallMillis(),
        message.origin(),
        message.redrivenWallMillis(),
        new Decoder(message.payload()));
  }

  private static Reply.Messages messages(Decoder in) {
    var messages = new ArrayList<Message>();
    var reader = new MessagesFrame.Reader().open(in);
    while (reader.next()) messages.add(reader.toRecord());
    in.skip(in.remaining() - reader.remaining());
    return new Reply.Messages(messages, reader.neededBytes());
  }

  private static void listing(Encoder out, Reply.Listing page) {
    out.list(page.messages(), ReplyCodec::listed);
    out.number(page.resumeAfter()).number(page.lastSequence());
  }

  private static Reply.Listing listing(Decoder in) {
    return new Reply.Listing(in.list(ReplyCodec::listed), in.number(), in.number());
  }

  private static void listed(Encoder out, Reply.Listed message) {
    out.number(message.sequence()).choice(message.state()).number(message.hiddenMillis());
    out.number(message.receiveCount()).number(message.payloadBytes());
    var origin = message.origin();
    out.bool(origin != null);
    if (origin != null) out.value(origin);
    out.number(message.serial());
  }

  private static Reply.Listed listed(Decoder in) {
    return new Reply.Listed(
        in.number(),
        in.choice(Message.State.values()),
        in.number(),
        in.smallNumber(),
        in.smallNumber(),
        in.bool() ? Message.Origin.decode(in) : null,
        in.number());
  }
}
