package com.tidewell.tideq.api;

import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.api.retry.TaskRequest;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/** Turns {@link Call} records into the wire form and back: a {@link CallHead}, then the rest. */
final class CallCodec {
  private CallCodec() {}

  static void encode(Encoder out, Call<?> call) {
    switch (call) {
      case Call.Send send -> send(out, send);
      case Call.Receive receive -> {
        int start = out.size();
        ReceiveFrame.write(
            out,
            receive.max(),
            receive.visibilitySeconds(),
            receive.waitMillis(),
            receive.attempt(),
            receive.stamp(),
            receive.replay(),
            receive.allowance().bytes(),
            receive.allowance().takesFewer());
        if (receive.hurried()) CallHead.patchHurried(out, start);
        if (receive.recipient() instanceof Recipient(var account, var keyIds, var isWary))
          ReceiveFrame.nameRecipient(out, start, account, keyIds, isWary);
      }
      case Call.Delete delete -> delete(out, delete);
      case Call.ChangeVisibility change -> change(out, change);
      case Call.Count _ -> CallHead.write(out, CallKind.COUNT);
      case Call.ListMessages list ->
          CallHead.write(out, CallKind.LIST_MESSAGES)
              .number(list.afterSequence())
              .number(list.max())
              .bool(list.followsDeadLetters());
      case Call.Get get -> CallHead.write(out, CallKind.GET, get.allowance()).number(get.serial());
      case Call.FindDeadLetter find ->
          CallHead.write(out, CallKind.FIND_DEAD_LETTER, find.allowance())
              .number(find.idSubject())
              .number(find.idSequence());
      case Call.Search search ->
          CallHead.write(out, CallKind.SEARCH)
              .number(search.afterSequence())
              .number(search.throughSequence())
              .number(search.max())
              .bytes(search.criteria());
      case Call.Remove remove -> {
        CallHead.write(out, CallKind.REMOVE).number(remove.serial()).number(remove.revision());
        destination(out.bool(remove.redrives()), remove.destination());
      }
      case Call.Purge(var key, var byName, boolean mayBegin) -> {
        CallHead.write(out, byName == null ? CallKind.PURGE : CallKind.RECORDED_PURGE).value(key);
        if (byName != null) out.value(byName);
        out.bool(mayBegin);
      }
      case Call.FindSends(var keys) ->
          CallHead.writeOfSends(out, CallKind.FIND_SENDS, keys.stream().anyMatch(DedupKey::isNamed))
              .list(keys);
      case Call.ReadKeys read ->
          CallHead.write(out, CallKind.READ_KEYS).number(read.mostKeys()).number(read.fromByte());
      case Call.ConfirmKeys _ -> CallHead.write(out, CallKind.CONFIRM_KEYS);
      case Call.FindPurge(var key, var byName) -> {
        if (byName == null) CallHead.write(out, CallKind.FIND_PURGE).value(key);
        else CallHead.write(out, CallKind.FIND_RECORDED_PURGE).value(key).value(byName);
      }
      case Call.FindClaim find ->
          CallHead.write(out, CallKind.FIND_CLAIM).fixed64(find.attempt()).signed(find.stamp());
      case Call.Crowded crowded -> CallHead.write(out, CallKind.CROWDED).signed(crowded.account());
      case Call.FindArrivals find ->
          CallHead.write(out, CallKind.FIND_ARRIVALS).number(find.sourceSubject());
      case Call.ListSubjects list ->
          CallHead.write(out, CallKind.LIST_SUBJECTS).number(list.afterSubject());
      case Call.ListBacklogs _ -> CallHead.write(out, CallKind.LIST_BACKLOGS);
      case Call.Check _ -> CallHead.write(out, CallKind.CHECK);
      case Call.Configure configure ->
          CallHead.write(out, CallKind.CONFIGURE, configure.owner())
              .value(configure.rules())
              .bool(configure.held());
      case Call.Drop drop -> CallHead.write(out, CallKind.DROP, drop.owner());
      case Call.StartRedrive(
              long id,
              Part destination,
              int perSecond,
              long inAllParts,
              var start) -> {
        destination(CallHead.write(out, CallKind.START_REDRIVE).fixed64(id), destination);
        out.number(perSecond).number(inAllParts).value(start);
      }
      case Call.CancelRedrive cancel ->
          CallHead.write(out, CallKind.CANCEL_REDRIVE)
              .fixed64(cancel.id())
              .bool(cancel.barsStart());
      // Version 6 reads a task's ID here.
      case Call.ListRedrives _ -> CallHead.write(out, CallKind.LIST_REDRIVES).fixed64(0);
      case Call.ReadFigures read ->
          CallHead.write(out, CallKind.READ_FIGURES)
              .list(read.parts(), (to, part) -> to.number(part.subject()).fixed64(part.queueId()));
      case Call.ReadHistory _ -> CallHead.write(out, CallKind.READ_HISTORY);
      case Call.Measure _ -> CallHead.write(out, CallKind.MEASURE);
      case Call.StartTask start -> {
        CallHead.write(out, CallKind.START_TASK).value(start.request());
        destination(out, start.destination());
        out.text(start.destinationName()).number(start.perSecond());
        out.list(start.otherParts(), ReplyCodec::extent).bool(start.mayBegin());
      }
      case Call.MoveStep step -> {
        CallHead.write(out, CallKind.MOVE_STEP).fixed64(step.task()).number(step.number());
        Hidden.encodeAfter(out, step.destination() == null ? 0 : 1, step.hidden());
        if (step.destination() != null) out.value(step.destination());
        out.number(step.through()).number(step.toMove()).number(step.max());
      }
      case Call.Admit admit ->
          CallHead.write(out, CallKind.ADMIT, admit.owner())
              .number(admit.sourceSubject())
              .list(admit.messages(), CallCodec::moved);
      case Call.Move move ->
          CallHead.write(out, CallKind.MOVE, move.owner())
              .value(move.source())
              .number(move.losses())
              .number(move.lossesAllowed())
              .bool(move.inOrder())
              .list(move.messages(), CallCodec::movedWithMemo);
      case Call.FindMoves find ->
          CallHead.write(out, CallKind.FIND_MOVES)
              .value(find.source())
              .number(find.losses())
              .list(find.moves(), (to, move) -> to.number(move.number()).number(move.sequence()));
      case Call.ConfirmMoves confirm ->
          CallHead.write(out, CallKind.CONFIRM_MOVES)
              .number(confirm.sourceSubject())
              .value(confirm.target())
              .list(confirm.numbers(), Encoder::number);
      case Call.ListMoves list ->
          CallHead.write(out, CallKind.LIST_MOVES)
              .number(list.sourceShard())
              .choice(list.which())
              .number(list.afterSource())
              .number(list.afterTarget())
              .number(list.afterNumber());
      case Call.CheckLevel _ -> CallHead.write(out, CallKind.CHECK_LEVEL);
      case Call.RepeatMoves repeat ->
          CallHead.write(out, CallKind.REPEAT_MOVES)
              .number(repeat.targetShard())
              .number(repeat.losses());
      case Call.ListOwed list ->
          CallHead.write(out, CallKind.LIST_OWED).number(list.targetShard()).number(list.losses());
      case Call.ListTails list ->
          CallHead.write(out, CallKind.LIST_TAILS).number(list.targetShard());
      case Call.FindMoveFloor _ -> CallHead.write(out, CallKind.FIND_MOVE_FLOOR);
    }
  }

  static Call<?> decode(Decoder in) {
    return decode(new CallHead().read(in), in);
  }

  static Call<?> decode(CallHead head, Decoder in) {
    return switch (head.kind()) {
      case SEND -> send(head, in);
      case RECEIVE -> {
        var rest = new ReceiveFrame.Reader().read(head, in);
        yield new Call.Receive(
            head.count(),
            rest.visibilitySeconds(),
            head.waitMillis(),
            head.attempt(),
            head.isReplay(),
            head.allowance(),
            head.isHurried(),
            head.stamp(),
            rest.recipient());
      }
      case DELETE ->
          new Call.Delete(changes(head, in).changes().stream().map(Call.Change::receipt).toList());
      case CHANGE_VISIBILITY -> changes(head, in);
      case COUNT -> new Call.Count();
      case LIST_MESSAGES -> new Call.ListMessages(in.number(), in.smallNumber(), in.bool());
      case GET -> new Call.Get(in.number(), head.allowance());
      case FIND_DEAD_LETTER -> new Call.FindDeadLetter(in.number(), in.number(), head.allowance());
      case SEARCH -> new Call.Search(in.number(), in.number(), in.smallNumber(), in.bytes());
      case REMOVE -> new Call.Remove(in.number(), in.number(), in.bool(), destination(in));
      case PURGE -> new Call.Purge(DedupKey.decode(in), null, in.bool());
      case RECORDED_PURGE -> new Call.Purge(DedupKey.decode(in), DedupKey.decode(in), in.bool());
      case FIND_SENDS -> new Call.FindSends(in.list(DedupKey::decode));
      case READ_KEYS -> new Call.ReadKeys(in.number(), in.smallNumber());
      case CONFIRM_KEYS -> new Call.ConfirmKeys();
      case FIND_PURGE -> new Call.FindPurge(DedupKey.decode(in));
      case FIND_RECORDED_PURGE -> new Call.FindPurge(DedupKey.decode(in), DedupKey.decode(in));
      case FIND_CLAIM -> new Call.FindClaim(head.attempt(), head.stamp());
      case CROWDED -> new Call.Crowded(in.signed());
      case FIND_ARRIVALS -> new Call.FindArrivals(in.number());
      case LIST_SUBJECTS -> new Call.ListSubjects(in.number());
      case LIST_BACKLOGS -> new Call.ListBacklogs();
      case CHECK -> new Call.Check();
      case CONFIGURE -> new Call.Configure(head.owner(in), Rules.decode(in), in.bool());
      case DROP -> new Call.Drop(head.owner(in));
      case START_REDRIVE ->
          new Call.StartRedrive(
              in.fixed64(),
              destination(in),
              in.smallNumber(),
              in.number(),
              Redrive.Start.decode(in));
      case CANCEL_REDRIVE -> new Call.CancelRedrive(in.fixed64(), in.bool());
      case LIST_REDRIVES -> {
        in.skip(Long.BYTES);
        yield new Call.ListRedrives();
      }
      case READ_FIGURES ->
          new Call.ReadFigures(in.list(from -> new Call.Identified(from.number(), from.fixed64())));
      case READ_HISTORY -> new Call.ReadHistory();
      case MEASURE -> new Call.Measure();
      case START_TASK ->
          new Call.StartTask(
              TaskRequest.decode(in),
              destination(in),
              in.text(),
              in.smallNumber(),
              in.list(ReplyCodec::extent),
              in.bool());
      case MOVE_STEP -> moveStep(in);
      case ADMIT -> new Call.Admit(head.owner(in), in.number(), in.list(CallCodec::moved));
      case MOVE ->
          new Call.Move(
              head.owner(in),
              Part.decode(in),
              in.number(),
              in.number(),
              in.bool(),
              in.list(CallCodec::movedWithMemo));
      case FIND_MOVES ->
          new Call.FindMoves(
              Part.decode(in),
              in.number(),
              in.list(from -> new Call.Sought(from.number(), from.number())));
      case CONFIRM_MOVES ->
          new Call.ConfirmMoves(in.number(), Part.decode(in), in.list(Decoder::number));
      case LIST_MOVES ->
          new Call.ListMoves(
              in.smallNumber(),
              in.choice(Call.ListMoves.Which.ALL),
              in.number(),
              in.number(),
              in.number());
      case CHECK_LEVEL -> new Call.CheckLevel();
      case REPEAT_MOVES -> new Call.RepeatMoves(in.smallNumber(), in.number());
      case LIST_OWED -> new Call.ListOwed(in.smallNumber(), in.number());
      case LIST_TAILS -> new Call.ListTails(in.smallNumber());
      case FIND_MOVE_FLOOR -> new Call.FindMoveFloor();
    };
  }

  private static void send(Encoder out, Call.Send send) {
    var writer = new SendFrame.Writer();
    writer.begin(out, send.messages().stream().anyMatch(message -> message.key().isNamed()));
    for (var message : send.messages()) {
      var key = message.key();
      writer.add(
          out,
          key.high(),
          key.low(),
          key.attempt(),
          message.tag(),
          to -> to.raw(message.payload()));
    }
  }

  private static Call.Send send(CallHead head, Decoder in) {
    var messages = new ArrayList<Call.Outgoing>();
    var reader = new SendFrame.Reader().open(head, in);
    while (reader.next()) messages.add(reader.toRecord());
    in.skip(in.remaining() - reader.remaining());
    return new Call.Send(messages);
  }

  private static void delete(Encoder out, Call.Delete delete) {
    var writer = new ReceiptsFrame.Writer();
    writer.beginDelete(out);
    for (var receipt : delete.receipts())
      writer.addDelete(out, receipt.sequence(), receipt.claim());
  }

  private static void change(Encoder out, Call.ChangeVisibility call) {
    var writer = new ReceiptsFrame.Writer();
    writer.beginChange(out, call.stamp());
    for (var change : call.changes()) {
      var receipt = change.receipt();
      writer.addChange(out, receipt.sequence(), receipt.claim(), change.visibilitySeconds());
    }
  }

  private static Call.ChangeVisibility changes(CallHead head, Decoder in) {
    var changes = new ArrayList<Call.Change>();
    var reader = new ReceiptsFrame.Reader().open(head, in);
    while (reader.next(in)) {
      var receipt = new Receipt(reader.sequence(), reader.claim());
      changes.add(new Call.Change(receipt, reader.visibilitySeconds()));
    }
    return new Call.ChangeVisibility(changes, reader.stamp());
  }

  private static Call.MoveStep moveStep(Decoder in) {
    long task = in.fixed64();
    long number = in.number();
    int flags = in.u8();
    var hidden = Hidden.decodeAfter(in, flags);
    var destination = (flags & 1) == 0 ? null : Part.decode(in);
    return new Call.MoveStep(
        task, number, destination, in.number(), in.number(), in.smallNumber(), hidden);
  }

  private static void destination(Encoder out, @Nullable Part part) {
    out.bool(part != null);
    if (part != null) out.value(part);
  }

  private static @Nullable Part destination(Decoder in) {
    return in.bool() ? Part.decode(in) : null;
  }

  private static void moved(Encoder out, Call.Moved message) {
    out.number(message.number()).number(message.tag()).bytes(message.body());
  }

  private static Call.Moved moved(Decoder in) {
    return new Call.Moved(in.number(), in.number(), in.bytes());
  }

  private static void movedWithMemo(Encoder out, Call.Moved message) {
    moved(out, message);
    out.bytes(message.memo());
  }

  private static Call.Moved movedWithMemo(Decoder in) {
    return new Call.Moved(in.number(), in.number(), in.bytes(), in.bytes());
  }
}
