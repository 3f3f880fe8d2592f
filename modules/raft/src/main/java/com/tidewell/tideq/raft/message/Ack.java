package com.tidewell.tideq.raft.message;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.raft.recovery.Trust;

/** All that the leader needs to know of a follower, as one reused object. */
public final class Ack implements Message.ToLeader {
  static final int KIND = 7;

  public long term;

  /** Changes whenever the follower may hold less than it said before. */
  public long incarnation;

  public Trust trust = Trust.TRUSTED;

  /** The newest heartbeat that it has seen. */
  public long round;

  /** How far its log is known to equal the leader's. */
  public long agreed;

  /** How much of that is on its disk. */
  public long synced;

  /** What new messages may still take of that disk. */
  public long roomBytes;

  /** Whether half of that disk's reserve is gone too, or what is left goes to other groups. */
  public boolean exhausted;

  /**
   * If so, what it can still take when nothing commits without it, and what the group has there.
   */
  public long unspentBytes;

  public long retainedBytes;

  @Override
  public long term() {
    return term;
  }

  @Override
  public void encode(Encoder out) {
    out.u8(KIND).number(term).fixed64(incarnation).choice(trust).number(round);
    out.number(agreed).number(synced).number(roomBytes).bool(exhausted);
    if (exhausted) out.number(unspentBytes).number(retainedBytes);
  }

  Ack read(long term, Decoder in) {
    this.term = term;
    incarnation = in.fixed64();
    trust = Trust.decode(in);
    round = in.number();
    agreed = in.number();
    synced = in.number();
    roomBytes = in.number();
    exhausted = in.bool();
    unspentBytes = exhausted ? in.number() : 0;
    retainedBytes = exhausted ? in.number() : 0;
    return this;
  }
}
