package com.tidewell.tideq.server;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.Optional;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.NotificationEmitter;
import javax.management.ObjectName;

/**
 * Brings the heap into memory a little ahead of the old generation, which G1 fills from the bottom.
 *
 * <p>Otherwise a collection meets those pages first, with every loop stopped, and on a virtual
 * machine a fault can take milliseconds. Touching the whole heap at the start would slow a restart
 * by seconds, and make an idle node as large as a busy one.
 */
final class HeapWarmer {
  static final long AHEAD_BYTES = 64 << 20;

  /** The kernel holds a lock on the process's mappings for each call. */
  private static final long STEP_BYTES = 2 << 20;

  private static final int MADV_POPULATE_WRITE = 23;
  private static final Pattern START = Pattern.compile("\\[0x(\\p{XDigit}+)");

  private final MemoryPoolMXBean old;
  private final MethodHandle madvise = linkMadvise();
  private long startAddress;
  private long warmBytes;

  private HeapWarmer(MemoryPoolMXBean old) {
    this.old = old;
  }

  /** Empty unless this is G1 on Linux. */
  static Optional<HeapWarmer> ofThisProcess() {
    if (!System.getProperty("os.name").equals("Linux")) return Optional.empty();
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getName().equals("G1 Old Gen"))
        .findAny()
        .map(HeapWarmer::new);
  }

  /** The work is done on the JVM's thread for notifications. */
  void followCollections() {
    for (var collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      ((NotificationEmitter) collector).addNotificationListener((_, _) -> advance(), null, null);
    }
  }

  void advance() {
    if (startAddress == 0) startAddress = heapStart();
    var usage = old.getUsage();
    long wantedBytes = Math.min(usage.getUsed() + AHEAD_BYTES, usage.getMax());
    while (warmBytes + STEP_BYTES <= wantedBytes && populate(startAddress + warmBytes))
      warmBytes += STEP_BYTES;
  }

  long warmBytes() {
    return warmBytes;
  }

  /** Takes the faults that writing there would, and changes no byte. Linux before 5.14 refuses. */
  private boolean populate(long address) {
    try {
      return (int) madvise.invokeExact(address, STEP_BYTES, MADV_POPULATE_WRITE) == 0;
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle linkMadvise() {
    var linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("madvise"),
        FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  }

  private static long heapStart() {
    try {
      var commands = new ObjectName("com.sun.management:type=DiagnosticCommand");
      var info =
          (String)
              ManagementFactory.getPlatformMBeanServer().invoke(commands, "gcHeapInfo", null, null);
      return Long.parseLong(START.matcher(info).results().findFirst().orElseThrow().group(1), 16);
    } catch (JMException e) {
      throw new IllegalStateException(e);
    }
  }
}
