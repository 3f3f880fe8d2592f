package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * One group's table of pages. A change is visible at once. It becomes durable with the group's next
 * checkpoint, atomically with every other change to any table of that group.
 *
 * <p>A read may cost a disk access and a write costs microseconds, so hot state stays in memory.
 */
public interface Pages extends PageReader {
  /** The table as it was at one moment. */
  interface Frozen extends PageReader, AutoCloseable {
    /**
     * Reads on another thread, since a scan can take seconds to pass over deleted pages. The answer
     * comes on the group's loop, unless this has been closed by then.
     */
    <T> void readAside(Function<PageReader, T> read, Consumer<T> done);

    @Override
    void close();
  }

  void put(Bytes key, Bytes value);

  void delete(Bytes key);

  /** Copies the key, and what is left of the value. A node's own tables allocate nothing for it. */
  default void put(Encoder key, Decoder value) {
    put(new Decoder().borrow(key).rest(), Bytes.wrap(value.rest().toArray()));
  }

  default void put(Encoder key, Encoder value) {
    put(key, new Decoder().borrow(value));
  }

  default void delete(Encoder key) {
    delete(new Decoder().borrow(key).rest());
  }

  /** Removes every page, in constant time. */
  void clear();

  Frozen freeze();
}
