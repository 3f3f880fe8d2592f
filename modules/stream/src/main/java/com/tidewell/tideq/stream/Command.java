package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.stream.Stream.Draft;
import com.tidewell.tideq.stream.Stream.Range;
import com.tidewell.tideq.stream.retry.KeyClock;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An entry in a stream's log. A body always comes last, so it is the tail of its log record. */
public sealed interface Command extends Encodable
    permits Append,
        Command.AppendOnce,
        Command.AppendToInbox,
        Command.FenceInbox,
        Command.Forget,
        Command.ClearUnnoted,
        Command.Mark,
        Command.FormerMark,
        Command.Fence,
        Command.Seal,
        Command.Release,
        Command.Close,
        Command.IndexLabels,
        Command.Wake,
        Command.WakeOne,
        Command.KeepTime,
        Command.AgreeEpoch,
        Command.ReadClocks,
        Command.Tick {
  /** The first byte of a command. The former kinds are those of formats 1 and 2. */
  enum Kind {
    FORMER_APPEND,
    APPEND_ONCE,
    FORMER_PROBE,
    FORMER_MARK,
    FENCE,
    SEAL,
    RELEASE,
    TICK,
    APPEND,
    PROBE,
    MARK,
    /** From format 5, for a retry under a doubtful ID, whose key is kept for longer. */
    DOUBTFUL_RETRY_APPEND,
    DOUBTFUL_RETRY_MARK,
    /** From format 7, for a mark that leaves one of the {@code MarkRecords}. */
    RECORDED_MARK,
    /** From format 7, as are all up to {@code KEEP_TIME}. */
    CLOSE,
    APPEND_TO_INBOX,
    FORGET,
    INDEX_LABELS,
    WAKE,
    WAKE_ONE,
    KEEP_TIME,
    /** From format 8, for every append under a doubtful ID. See {@code SendKeys}. */
    DOUBTFUL_APPEND,
    /** From format 8, as is the next. */
    FENCE_INBOX,
    FENCED_APPEND_TO_INBOX,
    /** From format 8, for a {@link WakeOne} that keeps its start. */
    WAKE_EARLY,
    /** From format 8, for a {@link KeepTime} that merges no outages. */
    PLACE_OUTAGE,
    /** From format 8. */
    AGREE_EPOCH,
    /** From format 9, as are the next two, for a key that is {@link AttemptTag#NAMED}. */
    NAMED_APPEND,
    NAMED_PROBE,
    READ_CLOCKS,
    /** From format 9. */
    CLEAR_UNNOTED,
    /** From format 10, for a {@link ReadClocks} that keeps the one before. */
    ADD_READING;

    private static final Kind[] ALL = values();
  }

  /** A message with its checksum, which the proposer works out once for all replicas. */
  record Content(long tag, int checksum, Bytes body) implements Encodable {
    public static Content of(Draft draft) {
      return new Content(draft.tag(), BodyRef.checksumOf(draft.body()), draft.body());
    }

    static Content decode(Decoder in) {
      return new Content(in.signed(), in.fixed32(), in.rest());
    }

    @Override
    public void encode(Encoder out) {
      out.signed(tag).fixed32(checksum).raw(body);
    }
  }

  record AppendOnce(long subject, long source, long number, Content content) implements Command {
    @Override
    public void encode(Encoder out) {
      out.choice(Kind.APPEND_ONCE).number(subject).number(source).number(number).value(content);
    }
  }

  /** See {@link Inbox#append}. */
  record AppendToInbox(
      Inbox.Channel channel,
      long losses,
      long fences,
      long number,
      boolean inOrder,
      Bytes memo,
      Content content)
      implements Command {
    @Override
    public void encode(Encoder out) {
      boolean isFenced = fences != Inbox.ANY_FENCES;
      out.choice(isFenced ? Kind.FENCED_APPEND_TO_INBOX : Kind.APPEND_TO_INBOX);
      out.value(channel).number(losses);
      if (isFenced) out.number(fences);
      out.number(number).bool(inOrder).bytes(memo).value(content);
    }
  }

  /** See {@link Inbox#fence}. */
  record FenceInbox() implements Command {
    @Override
    public void encode(Encoder out) {
      out.choice(Kind.FENCE_INBOX);
    }
  }

  /** See {@link Inbox#forget}. */
  record Forget(Inbox.Channel channel, long losses, long first, long last) implements Command {
    @Override
    public void encode(Encoder out) {
      out.choice(Kind.FORGET).value(channel).number(losses).number(first).number(last);
    }
  }

  /** See {@link Inbox#clearUnnoted}. */
  record ClearUnnoted(long throughIndex) implements Command {
    @Override
    public void encode(Encoder out) {
      out.choice(Kind.CLEAR_UNNOTED).number(throughIndex);
    }
  }

  /**
   * See {@link Stream#mark}.
   *
   * @param isDoubtfulRetry false in every entry of format 4 or older, and beside a record
   */
  record Mark(
      long subject,
      long version,
      Stream.Key key,
      Stream.@Nullable Key byName,
      boolean mayBegin,
      long arrivedMillis,
      boolean isDoubtfulRetry)
      implements Command {
    Mark(
        long subject,
        long version,
        Stream.Key key,
        Stream.@Nullable Key byName,
        boolean mayBegin,
        long arrivedMillis) {
      this(
          subject,
          version,
          key,
          byName,
          mayBegin,
          arrivedMillis,
          byName == null && AttemptTag.isDoubtfulRetry(key.attempt()));
    }

    static Mark decode(Kind kind, Decoder in) {
      return new Mark(
          in.number(),
          in.number(),
          Stream.Key.decode(in),
          kind == Kind.RECORDED_MARK ? Stream.Key.decode(in) : null,
          in.bool(),
          in.signed(),
          kind == Kind.DOUBTFUL_RETRY_MARK);
    }

    @Override
    public void encode(Encoder out) {
      if (byName != null) out.choice(Kind.RECORDED_MARK);
      else out.choice(isDoubtfulRetry ? Kind.DOUBTFUL_RETRY_MARK : Kind.MARK);
      out.number(subject).number(version).value(key);
      if (byName != null) out.value(byName);
      out.bool(mayBegin).signed(arrivedMillis);
    }
  }

  record FormerMark(long subject, long version, Stream.Key key) implements Command {
    @Override
    public void encode(Encoder out) {
      out.choice(Kind.FORMER_MARK).number(subject).number(version).value(key);
    }
  }

  record Fence(long subject, long version) implements Command {
    @Override
    public void encode(Encoder out) {
      out.choice(Kind.FENCE).number(subject).number(version);
    }
  }

  record Seal(long subject) implements Command {
    @Override
    public void encode(Encoder out) {
      out.choice(Kind.SEAL).number(subject);
    }
  }

  record Release(long reliesOn, List<Range> ranges) implements Command {
    @Override
    public void encode(Encoder out) {
      out.choice(Kind.RELEASE).number(reliesOn).list(ranges, Command::encodeRange);
    }
  }

  /** See {@link Stream#close}. */
  record Close(long subject, long through) implements Command {
    @Override
    public void encode(Encoder out) {
      out.choice(Kind.CLOSE).number(subject).number(through);
    }
  }

  /** See {@link Labels#beginIndex}. */
  record IndexLabels(long subject) implements Command {
    @Override
    public void encode(Encoder out) {
      out.choice(Kind.INDEX_LABELS).number(subject);
    }
  }

  /** See {@link Sleep#wakeDue}. */
  record Wake(long subject, long after) implements Command {
    @Override
    public void encode(Encoder out) {
      out.choice(Kind.WAKE).number(subject).number(after);
    }
  }

  /** See {@link Sleep#wakeOne}. */
  record WakeOne(long subject, long sequence, boolean keepsStart) implements Command {
    @Override
    public void encode(Encoder out) {
      out.choice(keepsStart ? Kind.WAKE_EARLY : Kind.WAKE_ONE).number(subject).number(sequence);
    }
  }

  /** See {@link SleepClock}. */
  record KeepTime(long sinceMillis, long elapsedMillis, boolean merges) implements Command {
    @Override
    public void encode(Encoder out) {
      out.choice(merges ? Kind.KEEP_TIME : Kind.PLACE_OUTAGE);
      out.number(sinceMillis).number(elapsedMillis);
    }
  }

  /** Every replica has the start of the epoch with that base, if any. See {@link SendTraces}. */
  record AgreeEpoch(long base) implements Command {
    @Override
    public void encode(Encoder out) {
      out.choice(Kind.AGREE_EPOCH).signed(base);
    }
  }

  /** See {@link KeyClock}. */
  record ReadClocks(KeyClock.Reading reading, boolean keepsLast) implements Command {
    @Override
    public void encode(Encoder out) {
      out.choice(keepsLast ? Kind.ADD_READING : Kind.READ_CLOCKS).value(reading);
    }
  }

  /** Brings log time to a quiet stream, so that its dedup keys expire on time. */
  record Tick() implements Command {
    @Override
    public void encode(Encoder out) {
      out.choice(Kind.TICK);
    }
  }

  static Command decode(Decoder in) {
    return decode(in, new Append());
  }

  /** An append is read into the one given, and lasts only as long as the input. */
  static Command decode(Decoder in, Append reused) {
    var kind = in.choice(Kind.ALL);
    return switch (kind) {
      case APPEND,
          NAMED_APPEND,
          NAMED_PROBE,
          DOUBTFUL_APPEND,
          DOUBTFUL_RETRY_APPEND,
          PROBE,
          FORMER_APPEND,
          FORMER_PROBE ->
          reused.readCommand(kind, in);
      case APPEND_ONCE -> new AppendOnce(in.number(), in.number(), in.number(), Content.decode(in));
      case FENCE_INBOX -> new FenceInbox();
      case APPEND_TO_INBOX, FENCED_APPEND_TO_INBOX ->
          new AppendToInbox(
              Inbox.Channel.decode(in),
              in.number(),
              kind == Kind.FENCED_APPEND_TO_INBOX ? in.number() : Inbox.ANY_FENCES,
              in.number(),
              in.bool(),
              in.bytes(),
              Content.decode(in));
      case FORGET -> new Forget(Inbox.Channel.decode(in), in.number(), in.number(), in.number());
      case MARK, DOUBTFUL_RETRY_MARK, RECORDED_MARK -> Mark.decode(kind, in);
      case FORMER_MARK -> new FormerMark(in.number(), in.number(), Stream.Key.decode(in));
      case FENCE -> new Fence(in.number(), in.number());
      case SEAL -> new Seal(in.number());
      case RELEASE -> new Release(in.number(), in.list(Command::decodeRange));
      case CLOSE -> new Close(in.number(), in.number());
      case INDEX_LABELS -> new IndexLabels(in.number());
      case WAKE -> new Wake(in.number(), in.number());
      case WAKE_ONE, WAKE_EARLY -> new WakeOne(in.number(), in.number(), kind == Kind.WAKE_EARLY);
      case KEEP_TIME, PLACE_OUTAGE ->
          new KeepTime(in.number(), in.number(), kind == Kind.KEEP_TIME);
      case AGREE_EPOCH -> new AgreeEpoch(in.signed());
      case READ_CLOCKS, ADD_READING ->
          new ReadClocks(KeyClock.Reading.decode(in), kind == Kind.ADD_READING);
      case CLEAR_UNNOTED -> new ClearUnnoted(in.number());
      case TICK -> new Tick();
    };
  }

  /** Reads the command into the one given, unless it is of another kind, or empty. */
  static boolean decodeIfAppend(Decoder in, Append reused) {
    if (in.remaining() == 0) return false;
    var kind = in.choice(Kind.ALL);
    if (kind != Kind.APPEND && kind != Kind.NAMED_APPEND && kind != Kind.DOUBTFUL_APPEND)
      return false;
    var _ = reused.readCommand(kind, in);
    return true;
  }

  static boolean isRelease(Decoder in) {
    return in.remaining() > 0 && in.choice(Kind.ALL) == Kind.RELEASE;
  }

  private static void encodeRange(Encoder out, Range range) {
    out.number(range.subject()).number(range.first()).number(range.last() - range.first());
  }

  private static Range decodeRange(Decoder in) {
    long subject = in.number();
    long first = in.number();
    return new Range(subject, first, first + in.number());
  }
}
