package com.tidewell.tideq.base.disk;

import com.tidewell.tideq.base.Bytes;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Sorted keys and their values. Any call may throw {@link CorruptPagesException}. */
public interface PageView extends AutoCloseable {
  @Nullable Bytes get(Bytes key);

  /** Visits the keys from {@code from} up to but not including {@code to}, until told false. */
  void scan(Bytes from, Bytes to, BiPredicate<Bytes, Bytes> visitor);

  @Override
  void close();
}
