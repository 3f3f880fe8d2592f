package com.tidewell.tideq.simulator.clients;

import com.tidewell.tideq.simulator.world.Dice;
import com.tidewell.tideq.simulator.world.World;
import java.util.List;

/** What every kind of client works with. */
record Client(World world, Dice dice, Wire wire, History history) {
  /** Runs the task soon, or after anything up to that long. */
  void within(int mostMillis, Runnable task) {
    world.simulation.afterMillis(dice.anyScale(mostMillis), task);
  }

  /** Favours the newest. The list must not be empty. */
  <T> T anyRecent(List<T> past) {
    return dice.oneIn(3) ? dice.anyOf(past) : past.get(past.size() - dice.anyScale(past.size()));
  }
}
