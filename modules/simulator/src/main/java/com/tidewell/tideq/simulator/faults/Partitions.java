package com.tidewell.tideq.simulator.faults;

import com.tidewell.tideq.simkit.SimNetwork;
import com.tidewell.tideq.simkit.SimNetwork.Weather;
import com.tidewell.tideq.simulator.clients.History;
import com.tidewell.tideq.simulator.world.Dice;
import com.tidewell.tideq.simulator.world.Machine;
import com.tidewell.tideq.simulator.world.World;
import java.util.Map;
import java.util.TreeMap;

/** Faults of the network. They pile up, and all end with the first whose time is over. */
final class Partitions {
  private final World world;
  private final Dice dice;
  private final SimNetwork network;
  private final History history;

  /** Since when each isolated node has been so. */
  private final Map<Integer, Long> isolatedNanos = new TreeMap<>();

  private int heals;

  Partitions(World world, History history) {
    this.world = world;
    this.history = history;
    dice = world.dice;
    network = world.network;
  }

  void isolate(Machine victim) {
    isolateUntilHealed(victim);
    healLater();
  }

  void isolateUntilHealed(Machine victim) {
    for (int other = 1; other <= world.shape.joiner(); other++) {
      network.cut(victim.id(), other);
      network.cut(other, victim.id());
    }
    isolatedNanos.putIfAbsent(victim.id(), world.nowNanos());
  }

  void deafen(Machine victim) {
    world.machines().forEach(other -> network.cut(other.id(), victim.id()));
    healLater();
  }

  void mute(Machine victim) {
    world.machines().forEach(other -> network.cut(victim.id(), other.id()));
    healLater();
  }

  /** Cuts one pair, in one direction or both. Each still reaches the rest. */
  void cutLink(Machine victim) {
    int other = dice.anyOf(world.machines()).id();
    network.cut(victim.id(), other);
    if (dice.oneIn(2)) network.cut(other, victim.id());
    healLater();
  }

  void split(Machine victim) {
    var side =
        world.machines().stream().filter(each -> each.equals(victim) || dice.oneIn(3)).toList();
    for (var inside : side) {
      for (var outside : world.machines()) {
        if (side.contains(outside)) continue;
        network.cut(inside.id(), outside.id());
        network.cut(outside.id(), inside.id());
      }
    }
    healLater();
  }

  void lag(Machine victim) {
    int millis = dice.between(20, 400);
    world.machines().forEach(other -> network.delay(other.id(), victim.id(), millis));
    healLater();
  }

  /** Tells senders of bulk to hold back, as a full socket buffer would. */
  void congest(Machine victim) {
    world.machines().forEach(other -> network.congest(other.id(), victim.id()));
    lag(victim);
  }

  void foulWeather() {
    network.setWeather(
        dice.oneIn(2) ? Weather.FOUL : new Weather(100, 20_000, 0.1, 0.1, 0.1, 3_000));
    healLater();
  }

  void heal() {
    heals++;
    world.trace.say("fault", "the network heals");
    network.heal();
    network.setWeather(Weather.FAIR);
    isolatedNanos.forEach(history::cutOff);
    isolatedNanos.clear();
  }

  private void healLater() {
    int healsBefore = heals;
    world.simulation.afterMillis(
        dice.between(200, 6_000),
        () -> {
          if (heals == healsBefore) heal();
        });
  }
}
