package com.tidewell.tideq.server.linux;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.util.BitSet;

/** The system calls that Java lacks. Each is only advice, so a refusal is ignored. */
final class Libc {
  static final boolean PRESENT = System.getProperty("os.name").equals("Linux");

  private static final int MASK_BYTES = 128;
  private static final int MADV_POPULATE_WRITE = 23;

  /** Linked at first use. */
  private static final class Functions {
    static final MethodHandle GET_AFFINITY = link("sched_getaffinity", JAVA_INT, JAVA_LONG, ADDRESS);
    static final MethodHandle SET_AFFINITY = link("sched_setaffinity", JAVA_INT, JAVA_LONG, ADDRESS);
    static final MethodHandle ADVISE = link("madvise", JAVA_LONG, JAVA_LONG, JAVA_INT);
  }

  private Libc() {}

  /** The cores on which this thread may run. */
  static BitSet affinity() {
    try (var arena = Arena.ofConfined()) {
      var mask = arena.allocate(MASK_BYTES);
      call(Functions.GET_AFFINITY, 0, mask.byteSize(), mask);
      return BitSet.valueOf(mask.toArray(JAVA_BYTE));
    }
  }

  static void setAffinity(BitSet cores) {
    try (var arena = Arena.ofConfined()) {
      var mask = arena.allocateFrom(JAVA_BYTE, cores.toByteArray());
      call(Functions.SET_AFFINITY, 0, mask.byteSize(), mask);
    }
  }

  /** Takes the page faults that writing there would, and changes no byte. */
  static void populate(long address, long bytes) {
    call(Functions.ADVISE, address, bytes, MADV_POPULATE_WRITE);
  }

  private static void call(MethodHandle function, Object... arguments) {
    try {
      function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle link(String name, MemoryLayout... arguments) {
    var linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, arguments));
  }
}
