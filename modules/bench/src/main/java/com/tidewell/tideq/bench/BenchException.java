package com.tidewell.tideq.bench;

/** The benchmark cannot go on. The message is for the user. */
final class BenchException extends RuntimeException {
  BenchException(String message) {
    super(message);
  }
}
