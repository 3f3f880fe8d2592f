package com.tidewell.tideq.simkit;

/** The share of recent time that was spent at work. */
final class RecentLoad {
  private static final double MEMORY_MICROS = 250_000;

  private final Simulation simulation;

  /** The time spent, as it had faded by {@code atMicros}. */
  private double busyMicros;

  private long atMicros;

  RecentLoad(Simulation simulation) {
    this.simulation = simulation;
  }

  void add(double micros) {
    busyMicros = fadedMicros() + micros;
    atMicros = simulation.nowMicros();
  }

  double share() {
    return fadedMicros() / MEMORY_MICROS;
  }

  private double fadedMicros() {
    if (busyMicros == 0) return 0;
    return busyMicros * StrictMath.exp((atMicros - simulation.nowMicros()) / MEMORY_MICROS);
  }
}
