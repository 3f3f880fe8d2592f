package com.tidewell.tideq.raft.message;

import com.tidewell.tideq.base.ArrayPool;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.raft.Commands;

/** The encoded commands of one proposal, each behind its length. */
public final class CommandRun {
  private final Encoder encoded = new Encoder(0);
  private final Decoder unread = new Decoder();
  private final Decoder command = new Decoder();
  private int count;

  /** Checks a run that came from a peer. */
  static Bytes requireWhole(Bytes run) {
    for (var in = new Decoder(run); in.remaining() > 0; ) in.skip(in.fixed32());
    return run;
  }

  public void add(Encodable added) {
    int start = encoded.extend(Integer.BYTES);
    added.encode(encoded);
    end(start);
  }

  public void addAll(Commands added) {
    for (int position = 0; position < added.count(); position++) {
      int start = encoded.extend(Integer.BYTES);
      added.encode(position, encoded);
      end(start);
    }
  }

  public int count() {
    return count;
  }

  public int sizeBytes() {
    return encoded.size();
  }

  public Decoder read() {
    return unread.borrow(encoded);
  }

  /** Valid until {@link #clear}. */
  public Bytes toBytes() {
    return encoded.toBytes();
  }

  /** Moves past the next command of a run, and gives a view of it. */
  public Decoder next(Decoder run) {
    return run.view(run.fixed32(), command);
  }

  public void clear() {
    count = 0;
    if (encoded.array().length <= ArrayPool.MAX_POOLED_BYTES) {
      encoded.clear();
    } else {
      encoded.release();
      unread.borrow(encoded);
      command.borrow(encoded);
    }
  }

  private void end(int start) {
    encoded.patch32(start, encoded.size() - start - Integer.BYTES);
    count++;
  }
}
