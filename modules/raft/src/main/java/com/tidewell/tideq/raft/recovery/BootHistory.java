package com.tidewell.tideq.raft.recovery;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.disk.Mark;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The runs of this node that its disk remembers, and where the log of each ended.
 *
 * <p>Runs are ranked, so that a witness of a loss that has long been made good raises no second
 * suspicion. A run's ID, which is its first rank, is above every rank on the disk that it starts
 * from. Only runs that know nothing of each other, as across a wipe, are ordered by the wall clock.
 */
final class BootHistory implements Encodable {
  private static final int MAX_RUNS = 256;
  private static final int RANDOM_BITS = 18;

  /** The end of the current run, which only the next one can know. */
  private static final long OPEN = Long.MAX_VALUE;

  private record Run(long boot, long rank, long endAddress) implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.fixed64(boot).number(rank - boot).number(endAddress);
    }

    static Run decode(Decoder in) {
      long boot = in.fixed64();
      return new Run(boot, boot + in.number(), in.number());
    }
  }

  private final List<Run> runs = new ArrayList<>();

  /** Ends the last saved run at the address that recovery reached, and begins a new one. */
  BootHistory(
      @Nullable Decoder saved, long recoveredAddress, long wallMillis, RandomGenerator random) {
    if (saved != null) runs.addAll(saved.list(Run::decode));
    beginRun(recoveredAddress, wallMillis, random);
  }

  /** Ends the last run, which has promised nothing past that address. */
  void beginRun(long endAddress, long wallMillis, RandomGenerator random) {
    long floor = Math.max(1, wallMillis << RANDOM_BITS);
    if (!runs.isEmpty()) {
      var last = runs.removeLast();
      runs.add(new Run(last.boot, last.rank, endAddress));
      floor = Math.max(floor, last.rank + 1);
    }
    long boot = floor + random.nextLong(1L << RANDOM_BITS);
    runs.add(new Run(boot, boot, OPEN));
    if (runs.size() > MAX_RUNS) runs.removeFirst();
  }

  long boot() {
    return runs.getLast().boot;
  }

  /** The run before this one. */
  long previousBoot() {
    return runs.size() < 2 ? Mark.FORMATTED : runs.get(runs.size() - 2).boot;
  }

  long rank() {
    return runs.getLast().rank;
  }

  /** The rank of the sighted run if it promised more than this disk holds, and otherwise 0. */
  long rankIfForgotten(Sighting sighting) {
    for (var run : runs) {
      if (run.boot == sighting.boot()) return sighting.address() > run.endAddress ? run.rank : 0;
    }
    boolean beforeTheOldestKept = runs.size() == MAX_RUNS && sighting.boot() < runs.getFirst().boot;
    return beforeTheOldestKept ? 0 : sighting.boot();
  }

  /** Keeps this run, and so those after it, ahead of a forgotten one whose clock was fast. */
  void rankAtLeast(long rank) {
    var current = runs.removeLast();
    runs.add(new Run(current.boot, Math.max(current.rank, rank), OPEN));
  }

  @Override
  public void encode(Encoder out) {
    out.list(runs);
  }
}
