package com.tidewell.tideq.raft;

import com.tidewell.tideq.base.Prefetchable;

/**
 * Waits for proposed commands. It is given to {@link StateMachine#apply} with each of them, and the
 * machine tells it the result. It is free for reuse after the last of those, or after {@link
 * #failed}.
 */
public interface Waiter extends Prefetchable {
  /** Called at most once, for all its commands that have not been applied here. */
  void failed(Proposal.Failure failure);
}
