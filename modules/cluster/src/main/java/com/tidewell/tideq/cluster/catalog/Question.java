package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.MalformedException;

/** What a node asks of a catalog replica. */
sealed interface Question extends Encodable {
  /** Asks for a revision that covers every write acknowledged so far. */
  record Barrier() implements Question {}

  /** Asks for an entry in the catalog's log, which its leader makes by the deadline or never. */
  sealed interface Change extends Question {
    Command command();

    LogTime deadline();
  }

  record Write(Command.Write command, LogTime deadline) implements Change {}

  record Leap(Command.Leap command, LogTime deadline) implements Change {}

  /**
   * Asks for what has changed after revision {@code since}.
   *
   * @param reloadAt 0, or the catalog's revision when the asker began to reload all of it
   * @param park whether to wait a while if nothing has
   */
  record Poll(long since, long reloadAt, boolean park) implements Question {}

  /** Asks any node for a page of its copy, from the first key after this one. */
  record Dump(Bytes afterKey, long since) implements Question {
    /** For no changes of the keys before. */
    Dump(Bytes afterKey) {
      this(afterKey, 0);
    }
  }

  /**
   * A poll or a dump from a node whose copy lists it as of that revision. See {@link Enrolment}.
   */
  record OfMember(long listedAt, Question question) implements Question {}

  @Override
  default void encode(Encoder out) {
    switch (this) {
      case Barrier _ -> out.u8(1);
      case Write write ->
          write.command.encodeFields(
              out.u8(write.command.heedsQuotas() ? 9 : 2).value(write.deadline));
      case Poll poll -> out.u8(3).number(poll.since).number(poll.reloadAt).bool(poll.park);
      case Leap leap -> out.u8(5).number(leap.command.backupRevision()).value(leap.deadline);
      case OfMember asked -> out.u8(20).number(asked.listedAt).value(asked.question);
      case Dump dump -> out.u8(4).bytes(dump.afterKey).number(dump.since);
    }
  }

  static Question decode(Decoder in) {
    int kind = in.u8();
    return switch (kind) {
      case 1 -> new Barrier();
      case 2, 9 -> {
        var deadline = LogTime.decode(in);
        yield new Write(Command.Write.decode(in, kind == 9), deadline);
      }
      case 5 -> new Leap(new Command.Leap(in.number()), LogTime.decode(in));
      case 3 -> new Poll(in.number(), in.number(), in.bool());
      case 4 -> new Dump(in.bytes(), in.number());
      case 20 -> new OfMember(in.number(), decode(in));
      default -> throw new MalformedException("unknown catalog question");
    };
  }
}
