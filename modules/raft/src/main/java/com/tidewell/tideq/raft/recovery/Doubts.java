package com.tidewell.tideq.raft.recovery;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/**
 * What this node has found out about its disk. A replica keeps the doubts under which it was last
 * vouched for, so one synced write makes every group on the node suspect, attached or not.
 *
 * @param lossMark drawn anew whenever storage reports a loss; a count could be lost with the data
 * @param copies how often nothing has shown the disk to be current: its files were copies, the
 *     machine had no mark of it, or the machine may have been restored
 * @param soundFrom a witness has shown that the run just below this rank promised more than the
 *     disk holds. That does not concern a replica that was vouched for in a later run.
 */
public record Doubts(long lossMark, int copies, long soundFrom) implements Encodable {
  /** A freshly formatted node's. */
  public static final Doubts NONE = new Doubts(0, 0, 0);

  /** No node's, since marks are never negative. */
  public static final Doubts NEVER_TRUSTED = new Doubts(-1, 0, 0);

  Doubts afterLoss(long mark) {
    return new Doubts(mark, copies, soundFrom);
  }

  Doubts afterCopy() {
    return withCopies(copies + 1);
  }

  Doubts withCopies(int count) {
    return new Doubts(lossMark, count, soundFrom);
  }

  Doubts withSoundFrom(long rank) {
    return new Doubts(lossMark, copies, Math.max(soundFrom, rank));
  }

  Trust trustOf(Doubts cleared) {
    if (lossMark != cleared.lossMark || cleared.soundFrom < soundFrom) return Trust.LOST;
    return cleared.copies < copies ? Trust.COPIED : Trust.TRUSTED;
  }

  @Override
  public void encode(Encoder out) {
    out.fixed64(lossMark).number(copies).fixed64(soundFrom);
  }

  public static Doubts decode(Decoder in) {
    return new Doubts(in.fixed64(), in.smallNumber(), in.fixed64());
  }
}
