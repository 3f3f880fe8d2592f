package com.tidewell.tideq.simulator.world;

import java.util.List;
import java.util.random.RandomGenerator;

/** A run's random choices. */
public record Dice(RandomGenerator random) {
  /** Both ends are included. */
  public int between(int least, int most) {
    return random.nextInt(least, most + 1);
  }

  /** Every order of magnitude up to the limit is about as likely as any other. */
  public int anyScale(int most) {
    return (int) StrictMath.pow(most, random.nextDouble());
  }

  public int powerOfTwo(int leastExponent, int mostExponent) {
    return 1 << between(leastExponent, mostExponent);
  }

  public boolean oneIn(int times) {
    return random.nextInt(times) == 0;
  }

  public <T> T anyOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
