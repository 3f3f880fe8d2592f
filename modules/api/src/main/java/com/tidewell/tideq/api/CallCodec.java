package com.tidewell.tideq.api;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;

/** The binary form of a {@link Call}: its kind, then its fields in order. */
final class CallCodec {
  private enum Kind {
    SEND,
    RECEIVE,
    DELETE,
    CHANGE_VISIBILITY,
    COUNT,
    LIST_MESSAGES,
    GET,
    PURGE,
    CHECK,
    CONFIGURE,
    DROP,
    START_REDRIVE,
    CANCEL_REDRIVE,
    LIST_REDRIVES,
    ADMIT,
    FIND_DEAD_LETTER,
    FIND_SENDS,
    FIND_PURGE,
    FIND_CLAIM,
    CROWDED,
    FIND_ARRIVALS
  }

  private static final Kind[] KINDS = Kind.values();

  private CallCodec() {}

  static void encode(Encoder out, Call<?> call) {
    switch (call) {
      case Call.Send send -> out.choice(Kind.SEND).list(send.messages(), CallCodec::outgoing);
      case Call.Receive receive -> {
        out.choice(Kind.RECEIVE).number(receive.max()).number(receive.visibilitySeconds());
        out.number(receive.waitMillis()).fixed64(receive.attempt()).bool(receive.replay());
        out.value(receive.allowance());
      }
      case Call.Delete delete -> out.choice(Kind.DELETE).list(delete.receipts());
      case Call.ChangeVisibility change ->
          out.choice(Kind.CHANGE_VISIBILITY).list(change.changes(), CallCodec::change);
      case Call.Count _ -> out.choice(Kind.COUNT);
      case Call.ListMessages list ->
          out.choice(Kind.LIST_MESSAGES).number(list.afterSequence()).number(list.max());
      case Call.Get get -> out.choice(Kind.GET).number(get.serial()).value(get.allowance());
      case Call.FindDeadLetter find ->
          out.choice(Kind.FIND_DEAD_LETTER)
              .number(find.idSubject())
              .number(find.idSequence())
              .value(find.allowance());
      case Call.Purge purge -> out.choice(Kind.PURGE).value(purge.key());
      case Call.FindSends find -> out.choice(Kind.FIND_SENDS).list(find.keys());
      case Call.FindPurge find -> out.choice(Kind.FIND_PURGE).value(find.key());
      case Call.FindClaim find -> out.choice(Kind.FIND_CLAIM).fixed64(find.attempt());
      case Call.Crowded crowded -> out.choice(Kind.CROWDED).signed(crowded.account());
      case Call.FindArrivals find -> out.choice(Kind.FIND_ARRIVALS).number(find.sourceSubject());
      case Call.Check _ -> out.choice(Kind.CHECK);
      case Call.Configure configure -> out.choice(Kind.CONFIGURE).value(configure.rules());
      case Call.Drop _ -> out.choice(Kind.DROP);
      case Call.StartRedrive(long id, Part destination, int perSecond, long inAllParts) -> {
        out.choice(Kind.START_REDRIVE).fixed64(id).bool(destination != null);
        if (destination != null) out.value(destination);
        out.number(perSecond).number(inAllParts);
      }
      case Call.CancelRedrive cancel -> out.choice(Kind.CANCEL_REDRIVE).fixed64(cancel.id());
      case Call.ListRedrives _ -> out.choice(Kind.LIST_REDRIVES);
      case Call.Admit admit ->
          out.choice(Kind.ADMIT)
              .number(admit.sourceSubject())
              .list(admit.messages(), CallCodec::moved);
    }
  }

  static Call<?> decode(Decoder in) {
    return switch (in.choice(KINDS)) {
      case SEND -> new Call.Send(in.list(CallCodec::outgoing));
      case RECEIVE ->
          new Call.Receive(
              in.smallNumber(),
              in.smallNumber(),
              in.smallNumber(),
              in.fixed64(),
              in.bool(),
              Allowance.decode(in));
      case DELETE -> new Call.Delete(in.list(Receipt::decode));
      case CHANGE_VISIBILITY -> new Call.ChangeVisibility(in.list(CallCodec::change));
      case COUNT -> new Call.Count();
      case LIST_MESSAGES -> new Call.ListMessages(in.number(), in.smallNumber());
      case GET -> new Call.Get(in.number(), Allowance.decode(in));
      case FIND_DEAD_LETTER ->
          new Call.FindDeadLetter(in.number(), in.number(), Allowance.decode(in));
      case PURGE -> new Call.Purge(DedupKey.decode(in));
      case FIND_SENDS -> new Call.FindSends(in.list(DedupKey::decode));
      case FIND_PURGE -> new Call.FindPurge(DedupKey.decode(in));
      case FIND_CLAIM -> new Call.FindClaim(in.fixed64());
      case CROWDED -> new Call.Crowded(in.signed());
      case FIND_ARRIVALS -> new Call.FindArrivals(in.number());
      case CHECK -> new Call.Check();
      case CONFIGURE -> new Call.Configure(Rules.decode(in));
      case DROP -> new Call.Drop();
      case START_REDRIVE ->
          new Call.StartRedrive(
              in.fixed64(), in.bool() ? Part.decode(in) : null, in.smallNumber(), in.number());
      case CANCEL_REDRIVE -> new Call.CancelRedrive(in.fixed64());
      case LIST_REDRIVES -> new Call.ListRedrives();
      case ADMIT -> new Call.Admit(in.number(), in.list(CallCodec::moved));
    };
  }

  private static void outgoing(Encoder out, Call.Outgoing message) {
    out.value(message.key()).number(message.delaySeconds()).number(message.group());
    out.bytes(message.payload());
  }

  private static Call.Outgoing outgoing(Decoder in) {
    return new Call.Outgoing(DedupKey.decode(in), in.smallNumber(), in.number(), in.bytes());
  }

  private static void change(Encoder out, Call.Change change) {
    out.value(change.receipt()).number(change.visibilitySeconds());
  }

  private static Call.Change change(Decoder in) {
    return new Call.Change(Receipt.decode(in), in.smallNumber());
  }

  private static void moved(Encoder out, Call.Moved message) {
    out.number(message.number()).number(message.tag()).bytes(message.body());
  }

  private static Call.Moved moved(Decoder in) {
    return new Call.Moved(in.number(), in.number(), in.bytes());
  }
}
