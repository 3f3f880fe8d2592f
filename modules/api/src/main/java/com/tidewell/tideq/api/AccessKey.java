package com.tidewell.tideq.api;

/** A tenant's credentials. */
public record AccessKey(String id, String secret, long account) {
  @Override
  public String toString() {
    return id;
  }
}
