package com.tidewell.tideq.raft.message;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.base.ArrayPool;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.MalformedException;
import com.tidewell.tideq.raft.log.LogEntry;
import java.util.ArrayList;
import java.util.List;

/** A run of entries for a follower, as one reused object. With none it is a probe. */
public final class Append implements Message.FromLeader {
  static final int KIND = 5;

  public long previousIndex;
  public long previousTerm;
  public long commit;

  /** Encoded as in {@link LogEntry}. Whoever reads the message owns the arrays. */
  public final List<byte[]> entries = new ArrayList<>();

  private final ArrayPool arrays;
  private final LogEntry check = new LogEntry();
  private long term;

  public Append(ArrayPool arrays) {
    this.arrays = arrays;
  }

  /** Leaves the entries as they are. */
  @CanIgnoreReturnValue
  public Append set(long term, long previousIndex, long previousTerm, long commit) {
    this.term = term;
    this.previousIndex = previousIndex;
    this.previousTerm = previousTerm;
    this.commit = commit;
    return this;
  }

  @Override
  public long term() {
    return term;
  }

  @Override
  public void encode(Encoder out) {
    out.u8(KIND).number(term).number(previousIndex).number(previousTerm).number(commit);
    // A frame that grew entry by entry would be copied again and again.
    int bytes = 0;
    for (int i = 0; i < entries.size(); i++) bytes += LogEntry.size(entries.get(i));
    out.reserve(bytes);
    for (int i = 0; i < entries.size(); i++)
      out.raw(entries.get(i), 0, LogEntry.size(entries.get(i)));
  }

  Append read(long term, Decoder in) {
    set(term, in.number(), in.number(), in.number());
    entries.clear();
    while (in.remaining() > 0) {
      int start = in.position();
      in.skip(in.fixed32());
      byte[] encoded = arrays.take(in.position() - start);
      System.arraycopy(in.array(), start, encoded, 0, in.position() - start);
      entries.add(encoded);
      if (check.read(encoded).index != previousIndex + entries.size())
        throw new MalformedException("entry " + check.index + " is out of place");
    }
    return this;
  }
}
