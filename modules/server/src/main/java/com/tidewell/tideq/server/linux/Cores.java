package com.tidewell.tideq.server.linux;

import com.google.common.base.Splitter;
import com.tidewell.tideq.transport.Seat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Shares the cores that this process may use among the loops of its machine. */
public final class Cores {
  private static final Path STATISTICS = Path.of("/proc/thread-self/schedstat");

  private Cores() {}

  /**
   * Null where the loops would leave no core over, or where a quota suggests that the cores are
   * shared with strangers.
   */
  public static Seat.@Nullable Scheduler forLoop(int index, int loopsOnMachine) {
    int cores = Runtime.getRuntime().availableProcessors();
    if (!Libc.PRESENT || loopsOnMachine >= cores) return null;
    var allowed = Libc.affinity();
    if (allowed.cardinality() != cores) return null;
    var own = new BitSet();
    own.set(allowed.stream().toArray()[index * cores / loopsOnMachine]);
    return new Core(own, allowed);
  }

  private record Core(BitSet own, BitSet allowed) implements Seat.Scheduler {
    @Override
    public long waitedNanos() {
      try {
        return Long.parseLong(Splitter.on(' ').splitToList(Files.readString(STATISTICS)).get(1));
      } catch (IOException _) {
        // A loop that is never seen to wait never sits down.
        return 0;
      }
    }

    @Override
    public void pin() {
      Libc.setAffinity(own);
    }

    @Override
    public void unpin() {
      Libc.setAffinity(allowed);
    }
  }
}
