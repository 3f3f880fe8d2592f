package com.tidewell.tideq.server;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.collect.ImmutableMap;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/**
 * Asks Linux to run a thread in short slices. It gets no more of a core than before, but when it
 * wakes it need not wait up to 3 ms for a busy thread's slice to end. Kernels before 6.12 ignore
 * that. See journal/the-limit-on-six-cores.md.
 */
final class ShortSlices {
  /** The shortest that the kernel gives. */
  static final long SLICE_NANOS = 100_000;

  /** The numbers of {@code sched_setattr}, for which most C libraries have no function. */
  private static final ImmutableMap<String, Long> SET_ATTRIBUTES =
      ImmutableMap.of("amd64", 314L, "aarch64", 274L);

  // The layout of sched_attr.
  private static final int ATTRIBUTES_BYTES = 48;
  private static final int FLAGS_AT = 8;
  private static final int NICENESS_AT = 16;
  private static final int RUNTIME_AT = 24;

  private static final long KEEP_POLICY = 8;

  private ShortSlices() {}

  /** Takes the kernel's ID of a thread of this process. */
  static void giveTo(int thread) {
    var number = SET_ATTRIBUTES.get(System.getProperty("os.arch"));
    if (number == null) return;
    var getPriority = link("getpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
    var call =
        link(
            "syscall",
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    try (var arena = Arena.ofConfined()) {
      var attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      attributes.set(JAVA_INT, 0, ATTRIBUTES_BYTES);
      attributes.set(JAVA_LONG, FLAGS_AT, KEEP_POLICY);
      attributes.set(
          JAVA_INT, NICENESS_AT, (int) getPriority.invokeExact(/* PRIO_PROCESS */ 0, thread));
      attributes.set(JAVA_LONG, RUNTIME_AT, SLICE_NANOS);
      var _ = (long) call.invokeExact(number.longValue(), (long) thread, attributes, 0L);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle link(String name, FunctionDescriptor form, Linker.Option... options) {
    var linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), form, options);
  }
}
