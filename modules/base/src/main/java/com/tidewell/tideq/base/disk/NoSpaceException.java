package com.tidewell.tideq.base.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * The device had no room for a write, which may be partly done. Unlike a failed sync, this loses
 * nothing that was written before, so the write may be repeated.
 */
public final class NoSpaceException extends UncheckedIOException {
  public NoSpaceException(String message, @Nullable Throwable cause) {
    super(message, new IOException(message, cause));
  }
}
