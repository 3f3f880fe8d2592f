package com.tidewell.tideq.api;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;

/** The binary form of a {@link Reply}: its kind, then its fields in order. */
final class ReplyCodec {
  private enum Kind {
    DONE,
    SENT,
    MESSAGES,
    VERDICTS,
    COUNTS,
    LISTING,
    REDRIVES,
    ADMITTED,
    REFUSED,
    RETRY,
    FOUND,
    ARRIVALS
  }

  private static final Kind[] KINDS = Kind.values();
  private static final Reply.Verdict[] VERDICTS = Reply.Verdict.values();

  private ReplyCodec() {}

  static void encode(Encoder out, Reply reply) {
    switch (reply) {
      case Reply.Done _ -> out.choice(Kind.DONE);
      case Reply.Sent sent -> out.choice(Kind.SENT).list(sent.sequences(), Encoder::number);
      case Reply.Found found -> out.choice(Kind.FOUND).list(found.sequences(), Encoder::signed);
      case Reply.Messages messages ->
          out.choice(Kind.MESSAGES).list(messages.messages()).number(messages.neededBytes());
      case Reply.Verdicts all -> out.choice(Kind.VERDICTS).list(all.verdicts(), Encoder::choice);
      case Reply.Counts counts -> {
        out.choice(Kind.COUNTS).number(counts.visible()).number(counts.inFlight());
        out.number(counts.delayed()).number(counts.oldestAgeMillis()).number(counts.storedBytes());
      }
      case Reply.Listing page ->
          out.choice(Kind.LISTING)
              .list(page.messages(), ReplyCodec::listed)
              .number(page.resumeAfter());
      case Reply.Redrives redrives -> out.choice(Kind.REDRIVES).list(redrives.tasks());
      case Reply.Admitted admitted -> out.choice(Kind.ADMITTED).number(admitted.count());
      case Reply.Arrivals arrivals ->
          out.choice(Kind.ARRIVALS).number(arrivals.lastNumber()).number(arrivals.streamMillis());
      case Reply.Refused refused -> out.choice(Kind.REFUSED).choice(refused.refusal());
      case Reply.Retry retry -> out.choice(Kind.RETRY).number(retry.leader());
    }
  }

  static Reply decode(Decoder in) {
    return switch (in.choice(KINDS)) {
      case DONE -> new Reply.Done();
      case SENT -> new Reply.Sent(in.list(Decoder::number));
      case FOUND -> new Reply.Found(in.list(Decoder::signed));
      case MESSAGES -> new Reply.Messages(in.list(Message::decode), in.smallNumber());
      case VERDICTS -> new Reply.Verdicts(in.list(each -> each.choice(VERDICTS)));
      case COUNTS ->
          new Reply.Counts(in.number(), in.number(), in.number(), in.number(), in.number());
      case LISTING -> new Reply.Listing(in.list(ReplyCodec::listed), in.number());
      case REDRIVES -> new Reply.Redrives(in.list(Redrive::decode));
      case ADMITTED -> new Reply.Admitted(in.smallNumber());
      case ARRIVALS -> new Reply.Arrivals(in.number(), in.number());
      case REFUSED -> new Reply.Refused(in.choice(Refusal.values()));
      case RETRY -> new Reply.Retry(in.smallNumber());
    };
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
