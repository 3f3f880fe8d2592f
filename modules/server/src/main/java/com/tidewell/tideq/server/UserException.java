package com.tidewell.tideq.server;

/** A problem that the person running a command can fix. The message says how. */
public final class UserException extends RuntimeException {
  public UserException(String message) {
    super(message);
  }

  public UserException(String message, Throwable cause) {
    super(message, cause);
  }

  public static void require(boolean holds, String message) {
    if (!holds) throw new UserException(message);
  }
}
