package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.Bytes;

/**
 * One group's table of pages. A change is visible at once. It becomes durable with the group's next
 * checkpoint, atomically with every other change to any table of that group.
 *
 * <p>A read may cost a disk access and a write costs microseconds, so hot state stays in memory.
 */
public interface Pages extends PageReader {
  /** The table as it was at one moment. */
  interface Frozen extends PageReader, AutoCloseable {
    @Override
    void close();
  }

  void put(Bytes key, Bytes value);

  void delete(Bytes key);

  /** Removes every page, in constant time. */
  void clear();

  Frozen freeze();
}
