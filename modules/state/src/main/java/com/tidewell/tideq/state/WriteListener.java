package com.tidewell.tideq.state;

import com.tidewell.tideq.base.Prefetchable;
import com.tidewell.tideq.raft.Proposal;
import java.util.function.Consumer;

/**
 * Hears what became of a write, exactly once and never inside the call that made it. One listener
 * may wait for several writes. Those that commit are answered in the order of their calls, once
 * their whole log entry is applied, but a write that fails can be answered before an earlier one.
 */
public interface WriteListener extends Prefetchable {
  /** The write has taken effect, at a revision above that of every earlier write to this store. */
  void written(long revision);

  /** The write was committed, and has changed nothing. */
  void refused(WriteOutcome.Refused why);

  void failed(Proposal.Failure why);

  /** For rare writes, which may allocate. */
  static WriteListener of(Consumer<WriteOutcome> done) {
    return new WriteListener() {
      @Override
      public void written(long revision) {
        done.accept(new WriteOutcome.Written(revision));
      }

      @Override
      public void refused(WriteOutcome.Refused why) {
        done.accept(why);
      }

      @Override
      public void failed(Proposal.Failure why) {
        done.accept(new WriteOutcome.Failed(why));
      }
    };
  }
}
