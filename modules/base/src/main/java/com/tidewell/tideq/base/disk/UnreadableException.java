package com.tidewell.tideq.base.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * A read failed, or the opening of a file of the log. That may be a bad sector, or an error that
 * passes.
 */
public final class UnreadableException extends UncheckedIOException {
  public UnreadableException(String message, @Nullable Throwable cause) {
    super(message, new IOException(message, cause));
  }
}
