package com.tidewell.tideq.server.warmup;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;

/** Lowers a thread's claim on the cores. On Linux the JVM ignores a thread's own priority. */
final class Niceness {
  /** A tenth of an ordinary thread's share. */
  private static final int STEPS = 10;

  private Niceness() {}

  /** It holds for good, and for all threads that this one starts. Elsewhere it does nothing. */
  @SuppressWarnings("restricted")
  static void raiseForThisThread() {
    // Other systems would apply it to the whole process.
    if (!System.getProperty("os.name").equals("Linux")) return;
    var linker = Linker.nativeLinker();
    var nice =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("nice"), FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    try {
      var _ = (int) nice.invokeExact(STEPS);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }
}
