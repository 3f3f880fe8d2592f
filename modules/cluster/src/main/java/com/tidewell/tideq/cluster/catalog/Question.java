package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.MalformedException;
import java.util.List;

/** What a node asks of a catalog replica. */
sealed interface Question extends Encodable {
  /** Asks for a revision that covers every write acknowledged so far. */
  record Barrier() implements Question {}

  /**
   * Makes all the edits at one revision, if none of their keys has changed since {@code asOf}. That
   * makes it safe to repeat, however late: even a key that came and went in between has changed.
   */
  record Write(long asOf, List<Edit> edits) implements Question {}

  /**
   * Asks for what has changed after revision {@code since}.
   *
   * @param reloadAt 0, or the catalog's revision when the asker began to reload all of it
   * @param park whether to wait a while if nothing has
   */
  record Poll(long since, long reloadAt, boolean park) implements Question {}

  @Override
  default void encode(Encoder out) {
    switch (this) {
      case Barrier _ -> out.u8(1);
      case Write write -> out.u8(2).number(write.asOf).list(write.edits);
      case Poll poll -> out.u8(3).number(poll.since).number(poll.reloadAt).bool(poll.park);
    }
  }

  static Question decode(Decoder in) {
    return switch (in.u8()) {
      case 1 -> new Barrier();
      case 2 -> new Write(in.number(), in.list(Edit::decode));
      case 3 -> new Poll(in.number(), in.number(), in.bool());
      default -> throw new MalformedException("unknown catalog question");
    };
  }
}
