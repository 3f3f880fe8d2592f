package com.tidewell.tideq.raft.health;

import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * How long calls wait for their turns, on this node and on its partners. Only that tells a node
 * that is over its limit from one that is near it: both are busy, and admission keeps both on time.
 *
 * <p>The {@link LatencyProbes} keep it current, on their loop. Any thread may read it.
 */
public final class Crowding {
  /** The middle one of so many samples counts, which the line after a hiccup does not reach. */
  private static final int TICKS = 9;

  /** A line that outlasts the longest turn is a standing one. Its clients hold the rest of it. */
  private static final long SWAMPED_MILLIS = 25;

  private final long[] samplesMillis = new long[TICKS];
  private final long[] sorted = new long[TICKS];
  private final Map<Integer, Long> partnersMillis = new ConcurrentHashMap<>();
  private LongSupplier waiting = () -> 0;
  private LongSupplier joined = () -> 0;
  private long left;
  private long tickMillis;
  private int next;
  private volatile long ownMillis;
  private volatile long latestMillis;

  /** It is given how many calls are in line, and how many have ever joined one. */
  public void measureBy(LongSupplier waiting, LongSupplier joined) {
    this.waiting = waiting;
    this.joined = joined;
  }

  public boolean isSwamped() {
    return ownMillis >= SWAMPED_MILLIS;
  }

  /** Whether half of its partners are swamped, and their calls would wait far less here. */
  public boolean canRelievePartners() {
    int worse = 0;
    for (long millis : partnersMillis.values()) worse += isWorse(millis, ownMillis) ? 1 : 0;
    return worse > 0 && 2 * worse >= partnersMillis.size();
  }

  /** Whether calls have waited here at the last two ticks, while most partners have room. */
  public boolean isWorseThanPartners() {
    if (latestMillis < SWAMPED_MILLIS) return false;
    long roomy = partnersMillis.values().stream().filter(each -> each < SWAMPED_MILLIS).count();
    return 2 * roomy > partnersMillis.size();
  }

  /** Whether this node is swamped, and its calls would wait far less on that one. */
  public boolean isRelievedBy(int node) {
    return isSwamped() && isWorse(ownMillis, partnersMillis.getOrDefault(node, ownMillis));
  }

  private static boolean isWorse(long millis, long otherMillis) {
    return millis >= SWAMPED_MILLIS && millis > 2 * otherMillis;
  }

  long ownMillis() {
    return ownMillis;
  }

  /** It goes by how long the line would take to clear, since most tenants' calls pass it. */
  void tick(long nowMillis) {
    long depth = waiting.getAsLong();
    long served = joined.getAsLong() - depth - left;
    samplesMillis[next] = depth * (nowMillis - tickMillis) / Math.max(1, served);
    latestMillis = Math.min(samplesMillis[next], samplesMillis[Math.floorMod(next - 1, TICKS)]);
    next = (next + 1) % TICKS;
    left += served;
    tickMillis = nowMillis;
    System.arraycopy(samplesMillis, 0, sorted, 0, TICKS);
    Arrays.sort(sorted);
    ownMillis = sorted[TICKS / 2];
  }

  void hear(int node, long waitMillis) {
    partnersMillis.put(node, waitMillis);
  }

  void forgetAllBut(Set<Integer> nodes) {
    partnersMillis.keySet().retainAll(nodes);
  }
}
