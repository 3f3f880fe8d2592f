package com.tidewell.tideq.simulator;

import com.tidewell.tideq.simulator.checks.CopyAudit;
import com.tidewell.tideq.simulator.checks.RaftWatch;
import com.tidewell.tideq.simulator.clients.Reusers;
import com.tidewell.tideq.simulator.faults.MajorityLoss;
import com.tidewell.tideq.simulator.world.Dice;
import com.tidewell.tideq.simulator.world.Machine;
import com.tidewell.tideq.simulator.world.World;
import java.util.List;

/** A last chapter, in which dedup IDs are used again across one long outage, or clocks' jumps. */
final class ReuseRun {
  private enum Trouble {
    NONE,
    RESTART,
    MAJORITY_DOWN,
    PAUSE,
    SLEEP,
    CLOCK_JUMPS,
    LOSS
  }

  /** An ID's five minutes, and a loss's. */
  private static final long PATIENCE_MILLIS = 700_000;

  private final World world;
  private final Dice dice;
  private final RaftWatch raftWatch;
  private final Runnable recover;

  ReuseRun(World world, RaftWatch raftWatch, Runnable recover) {
    this.world = world;
    this.raftWatch = raftWatch;
    this.recover = recover;
    dice = world.dice;
  }

  /** It draws nothing, so all seeds replay as they did up to here. */
  static boolean isPartOf(World world) {
    return world.simulation.seed() % 8 == 0
        && world.machines().stream().map(Machine::boot).allMatch(boot -> boot.isListening());
  }

  void play(Runnable makeRoom) {
    // Earlier faults have left wall clocks wrong, and a start sets them right.
    world.machines().forEach(Machine::kill);
    recover.run();
    world.simulation.runFor(5_000);
    makeRoom.run();
    var reusers = new Reusers(world);
    reusers.begin(40_000);
    world.simulation.runFor(dice.between(45_000, 120_000));
    var trouble = dice.anyOf(List.of(Trouble.values()));
    world.trace.say("fault", "reused IDs meet %s", trouble);
    world.trace.count("reused IDs meet " + trouble, 1);
    // The sends that a loss undoes are promised nothing.
    if (trouble == Trouble.LOSS) reusers.rest();
    boolean stopsLogTime = trouble != Trouble.NONE && trouble != Trouble.CLOCK_JUMPS;
    if (stopsLogTime) reusers.troubleBegins();
    suffer(trouble, dice.oneIn(2) ? dice.anyScale(60_000) : dice.between(150_000, 400_000));
    recover.run();
    if (trouble == Trouble.LOSS) reusers.begin(3_000);
    if (stopsLogTime) reusers.troubleHasEnded();
    world.demand("each dedup ID is free again", PATIENCE_MILLIS, reusers::haveAllMovedOn);
    reusers.rest();
    reusers.check();
  }

  private void suffer(Trouble trouble, long millis) {
    var machines = world.machines();
    switch (trouble) {
      case NONE -> {}
      case RESTART -> machines.forEach(Machine::kill);
      case MAJORITY_DOWN -> machines.stream().skip(1).forEach(Machine::kill);
      case PAUSE -> machines.forEach(machine -> machine.boot().process().pause());
      case SLEEP -> machines.forEach(machine -> machine.boot().process().suspend());
      case CLOCK_JUMPS -> jumpClocksOneByOne(dice.random().nextLong(-1L << 30, 1L << 30));
      case LOSS -> loseAllButALaggard(millis);
    }
    if (trouble != Trouble.LOSS) world.simulation.runFor(millis);
    if (trouble == Trouble.SLEEP)
      machines.forEach(machine -> machine.boot().process().jumpWallClock(millis));
  }

  private void jumpClocksOneByOne(long millis) {
    for (var machine : world.machines()) {
      machine.boot().process().jumpWallClock(millis);
      world.simulation.runFor(dice.between(4_000, 8_000));
    }
  }

  private void loseAllButALaggard(long lagMillis) {
    new CopyAudit(world).demandAllCopies();
    world.simulation.runFor(3_000);
    var loss = new MajorityLoss(world);
    loss.strike(/* survivorsHaveAll= */ false, () -> world.simulation.runFor(lagMillis));
    raftWatch.forgetThePast();
    loss.accept();
  }
}
