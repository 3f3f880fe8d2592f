package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.stream.retry.DedupBudget;
import java.util.List;

/** What the replicas of a stream say to each other outside Raft. */
sealed interface BodyMessage extends Encodable {
  /** The first byte of a message. */
  enum Kind {
    REQUEST,
    REPLY,
    CROWDED,
    ASK_FOR_PLEDGE,
    PLEDGE
  }

  /** What a replica has to say about one body. */
  enum Status {
    HERE,
    /** Its release is applied there. That proves nothing unless the sender leads. */
    RELEASED,
    LACKING,
    /** It lacks the body only since it is behind or {@link Filling}. From version 9. */
    NOT_YET
  }

  /** The body is empty unless it is {@code HERE}. A decoded one is borrowed, as its message is. */
  record Answer(Status status, Bytes body) implements Encodable {
    static final Answer RELEASED = new Answer(Status.RELEASED, Bytes.EMPTY);
    static final Answer LACKING = new Answer(Status.LACKING, Bytes.EMPTY);
    static final Answer NOT_YET = new Answer(Status.NOT_YET, Bytes.EMPTY);

    /** It has a copy that it cannot read now. To 0.4.0 that is a bad copy, and so a lacking one. */
    static final Answer UNREADABLE = new Answer(Status.HERE, Bytes.EMPTY);

    static Answer decode(Decoder in) {
      var status = in.choice(Status.values());
      var body = in.view(in.smallNumber(), new Decoder());
      return new Answer(status, Bytes.wrap(body.array(), body.position(), body.remaining()));
    }

    @Override
    public void encode(Encoder out) {
      out.choice(status).bytes(body);
    }
  }

  record Request(long id, List<BodyRef> wanted) implements BodyMessage {
    @Override
    public void encode(Encoder out) {
      out.choice(Kind.REQUEST).fixed64(id).list(wanted);
    }
  }

  /** An answer for each body wanted, or none at all from a replica that is too busy. */
  record Reply(long id, List<Answer> answers) implements BodyMessage {
    @Override
    public void encode(Encoder out) {
      out.choice(Kind.REPLY).fixed64(id).list(answers);
    }
  }

  /** The sender is short of memory for dedup keys. */
  record Crowded(DedupBudget.Level level) implements BodyMessage {
    @Override
    public void encode(Encoder out) {
      out.choice(Kind.CROWDED).number(level.usedBytes()).number(level.limitBytes());
    }
  }

  /** See {@link Pledges}. From version 9. */
  record AskForPledge(long id, long term) implements BodyMessage {
    @Override
    public void encode(Encoder out) {
      out.choice(Kind.ASK_FOR_PLEDGE).fixed64(id).number(term);
    }
  }

  record Pledge(long id, boolean holdsAll, long streamBytes) implements BodyMessage {
    @Override
    public void encode(Encoder out) {
      out.choice(Kind.PLEDGE).fixed64(id).bool(holdsAll).number(streamBytes);
    }
  }

  static BodyMessage decode(Decoder in) {
    return switch (in.choice(Kind.values())) {
      case REQUEST -> new Request(in.fixed64(), in.list(BodyRef::decode));
      case REPLY -> new Reply(in.fixed64(), in.list(Answer::decode));
      case ASK_FOR_PLEDGE -> new AskForPledge(in.fixed64(), in.number());
      case PLEDGE -> new Pledge(in.fixed64(), in.bool(), in.number());
      case CROWDED -> new Crowded(new DedupBudget.Level(in.number(), in.number()));
    };
  }
}
