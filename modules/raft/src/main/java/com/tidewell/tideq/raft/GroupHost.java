package com.tidewell.tideq.raft;

import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.Peers;
import com.tidewell.tideq.storage.GroupStorage;

/** The place on this node where one group's replica runs. A store is built on one of these. */
public interface GroupHost {
  int group();

  Loop loop();

  Peers peers();

  GroupStorage storage();

  /**
   * Loads the machine from the last checkpoint, applies the entries that the log shows to have been
   * committed since, and joins the group. Called once.
   */
  <W extends Waiter> Replica<W> start(StateMachine<W> machine);
}
