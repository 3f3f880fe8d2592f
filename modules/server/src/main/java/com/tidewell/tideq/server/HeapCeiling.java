package com.tidewell.tideq.server;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.tidewell.tideq.base.NodeMemory;
import java.io.IOException;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The heap that a node's stored data may need, in a file that the launcher reads. Its catalog and
 * the log that it must replay suit the memory that it had, so after {@code memoryMb} is lowered the
 * heap may grow to its old size. The budgets follow the new size at once.
 */
final class HeapCeiling {
  private static final Logger LOG = LoggerFactory.getLogger(HeapCeiling.class);
  private static final String FILE = "heap-mb";

  /** Only every fourth full collection of the serial collector leaves no dead objects in place. */
  private static final int COLLECTIONS = 4;

  private final Path nodeDir;
  private final long ownMb;
  private final long ownDirectMb;
  private final long ceilingMb;

  /** Records the ceiling of this run, so call it before anything is stored. */
  HeapCeiling(Path nodeDir, NodeMemory memory) {
    this.nodeDir = nodeDir;
    ownMb = memory.heapBytes() >> 20;
    ownDirectMb = memory.offHeapBytes() >> 20;
    ceilingMb = Long.getLong("tideq.heapMb", ownMb);
    if (!Long.valueOf(ceilingMb).equals(Long.getLong("tideq.recordedHeapMb"))) record(ceilingMb);
    if (ceilingMb > ownMb) {
      LOG.warn(
          "The stored data may need a heap of {} MB, so it may grow to that. It returns to {} MB after an orderly stop at which the data fits.",
          ceilingMb,
          ownMb);
    }
  }

  /** For a node that has stored nothing. The launcher takes one without the file for 0.1.0's. */
  static void create(Path nodeDir) throws IOException {
    write(nodeDir, 0);
  }

  /** Call it once the node serves no more and has no log to replay, as it pauses the process. */
  void lowerIfDataFits() {
    if (ceilingMb <= ownMb) return;
    if (directMb() > ownDirectMb) {
      LOG.warn("The dedup keys still take more than the {} MB off the heap", ownDirectMb);
      return;
    }
    for (int i = 1; ; i++) {
      long liveMb = collectMb();
      if (liveMb <= ownMb * 3 / 4) {
        record(ownMb);
        return;
      }
      if (i == COLLECTIONS) {
        LOG.warn("The data takes {} MB, too much for a heap of {} MB", liveMb, ownMb);
        return;
      }
    }
  }

  private static long directMb() {
    var pools = ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class);
    return pools.stream().mapToLong(BufferPoolMXBean::getMemoryUsed).sum() >> 20;
  }

  /** What a full collection leaves. */
  private static long collectMb() {
    var runtime = Runtime.getRuntime();
    runtime.gc();
    return (runtime.totalMemory() - runtime.freeMemory()) >> 20;
  }

  /** A node must start on a full disk too. */
  private void record(long heapMb) {
    try {
      write(nodeDir, heapMb);
    } catch (IOException e) {
      LOG.warn("Cannot write {}: {}", nodeDir.resolve(FILE), e.toString());
    }
  }

  private static void write(Path nodeDir, long heapMb) throws IOException {
    Files.writeString(nodeDir.resolve(FILE), heapMb + "\n", CREATE, WRITE, TRUNCATE_EXISTING, SYNC);
  }
}
