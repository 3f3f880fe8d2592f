package com.tidewell.tideq.api;

/** Credentials in the clear. They are never stored: see {@link TenantKey}. */
public record AccessKey(String id, String secret, long account) {
  @Override
  public String toString() {
    return id;
  }
}
