package com.tidewell.tideq.raft;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a group's log.
 *
 * @param ticket lets the replica that proposed it recognise it, or 0
 */
record Entry(long index, long term, long timeMillis, Kind kind, long ticket, Bytes command)
    implements Encodable {
  enum Kind {
    COMMAND,
    /** Holds a whole {@link Membership}. Every term begins with one, perhaps with an epoch. */
    MEMBERSHIP,
    /** Each replica hashes its pages here. */
    VERIFY
  }

  private static final Kind[] KINDS = Kind.values();

  /** Roughly what an entry costs beyond its command, so that empty ones are bounded too. */
  private static final int OVERHEAD_BYTES = 96;

  /** What follows the members in the entry that begins an epoch. */
  @Nullable Epoch epoch() {
    var in = new Decoder(command);
    var _ = Membership.decode(in);
    return in.remaining() == 0 ? null : Epoch.decode(in);
  }

  int weightBytes() {
    return command.length() + OVERHEAD_BYTES;
  }

  Encoder encodeHead(Encoder out) {
    return out.number(index).number(term).number(timeMillis).choice(kind).fixed64(ticket);
  }

  @Override
  public void encode(Encoder out) {
    encodeHead(out.bytes(command));
  }

  static Entry decode(Decoder in) {
    return decodeHead(in, in.bytes());
  }

  static Entry decodeHead(Decoder in, Bytes command) {
    return new Entry(
        in.number(), in.number(), in.number(), in.choice(KINDS), in.fixed64(), command);
  }
}
