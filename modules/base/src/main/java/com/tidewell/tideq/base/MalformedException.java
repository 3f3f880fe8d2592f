package com.tidewell.tideq.base;

/** Bytes that are not the encoding that their reader expects. */
public final class MalformedException extends RuntimeException {
  public MalformedException(String message) {
    super(message);
  }
}
