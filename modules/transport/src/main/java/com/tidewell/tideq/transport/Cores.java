package com.tidewell.tideq.transport;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The cores that Linux lets this process use. */
public final class Cores {
  private static final Path STATISTICS = Path.of("/proc/thread-self/schedstat");
  private static final int MASK_BYTES = 128;

  private Cores() {}

  /**
   * The core for one of a machine's loops. Null where the loops cannot each have one, or where a
   * quota suggests that the cores are shared with strangers.
   */
  public static Seat.@Nullable Scheduler forLoop(int index, int loopsOnMachine) {
    int cores = Runtime.getRuntime().availableProcessors();
    if (loopsOnMachine >= cores || !Files.isReadable(STATISTICS)) return null;
    var allowed = call(Affinity.GET, new BitSet());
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
        // At the limit on open files. The window's wait is then misjudged, which does no harm.
        return 0;
      }
    }

    @Override
    public void pin() {
      var _ = call(Affinity.SET, own);
    }

    @Override
    public void unpin() {
      var _ = call(Affinity.SET, allowed);
    }
  }

  /** Gives the mask as the call left it. A refusal leaves the thread where it may run now. */
  private static BitSet call(MethodHandle function, BitSet cores) {
    try (var arena = Arena.ofConfined()) {
      var mask = arena.allocate(MASK_BYTES);
      mask.asByteBuffer().put(cores.toByteArray());
      function.invoke(0, mask.byteSize(), mask);
      return BitSet.valueOf(mask.toArray(JAVA_BYTE));
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  /** Linked at first use, since only Linux has these. */
  private static final class Affinity {
    static final MethodHandle GET = link("sched_getaffinity");
    static final MethodHandle SET = link("sched_setaffinity");

    @SuppressWarnings("restricted")
    private static MethodHandle link(String name) {
      var linker = Linker.nativeLinker();
      return linker.downcallHandle(
          linker.defaultLookup().findOrThrow(name),
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS));
    }
  }
}
