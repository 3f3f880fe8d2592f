package com.tidewell.tideq.base.disk;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One step of a batch for a {@link PageDatabase}. */
public sealed interface PageChange {
  record Put(Bytes key, Bytes value) implements PageChange {}

  record Delete(Bytes key) implements PageChange {}

  /** Puts and deletes that take no object each. They can be had only during the batch's write. */
  record Many(Consumer<Sink> writeTo) implements PageChange {}

  @FunctionalInterface
  interface Sink {
    /** Both are borrowed. A null value deletes the key. */
    void write(Decoder key, @Nullable Decoder value);
  }

  /** Removes the keys from {@code from} up to but not including {@code to}. */
  record DeleteRange(Bytes from, Bytes to) implements PageChange {}
}
