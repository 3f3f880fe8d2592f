package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.MalformedException;

/** What storage itself writes to the log, as the head of a record of the group {@link #GROUP}. */
sealed interface Note extends Encodable {
  int GROUP = Integer.MIN_VALUE;

  /** Whatever the group stored before this is forgotten. */
  record Dropped(int group) implements Note {
    @Override
    public void encode(Encoder out) {
      out.u8(0).fixed32(group);
    }
  }

  /** This checkpoint was durable. Pages that show an earlier one have lost something. */
  record Checkpointed(long number) implements Note {
    @Override
    public void encode(Encoder out) {
      out.u8(1).number(number);
    }
  }

  static Note decode(Decoder in) {
    return switch (in.u8()) {
      case 0 -> new Dropped(in.fixed32());
      case 1 -> new Checkpointed(in.number());
      default -> throw new MalformedException("unknown note in the log");
    };
  }
}
