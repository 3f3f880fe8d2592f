package com.tidewell.tideq.simkit;

/**
 * The one core that a process's loops share. Work is booked on it as it is done, and a turn's
 * output leaves only once all that is booked has been paid for.
 */
public final class SimProcessor {
  /**
   * What traffic costs its sender, and again its receiver.
   *
   * @param batchNanos for all that one turn sends to one peer, so long turns are cheaper by the
   *     call
   */
  public record Prices(long batchNanos, long messageNanos, long byteNanos) {
    public static final Prices FREE = new Prices(0, 0, 0);
  }

  private final Simulation simulation;
  private final RecentLoad load;
  private Prices prices = Prices.FREE;
  private double share = 1;
  private long freeAtNanos;
  private long usedNanos;

  SimProcessor(Simulation simulation) {
    this.simulation = simulation;
    load = new RecentLoad(simulation);
  }

  public void setPrices(Prices prices) {
    this.prices = prices;
  }

  /** Books work that the simulation leaves out, such as reading a client's request. */
  public void charge(long nanos) {
    if (nanos == 0) return;
    long tookNanos = (long) (nanos / share);
    freeAtNanos = Math.max(freeAtNanos, 1000 * simulation.nowMicros()) + tookNanos;
    usedNanos += nanos;
    load.add(tookNanos / 1000.0);
  }

  void chargeBatch() {
    charge(prices.batchNanos);
  }

  void chargeMessage(int bytes) {
    charge(prices.messageNanos + bytes * prices.byteNanos);
  }

  void setShare(double share) {
    this.share = share;
  }

  double share() {
    return share;
  }

  /** How long the work that is booked will still take. */
  long owedMicros() {
    return Math.max(0, freeAtNanos / 1000 - simulation.nowMicros());
  }

  long usedMicros() {
    return usedNanos / 1000;
  }

  double load() {
    return load.share();
  }
}
