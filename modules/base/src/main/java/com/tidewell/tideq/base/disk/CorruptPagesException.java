package com.tidewell.tideq.base.disk;

import org.jspecify.annotations.Nullable;

/** The page database is damaged. This stops a running node, whose next start sets it aside. */
public final class CorruptPagesException extends RuntimeException {
  public CorruptPagesException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
