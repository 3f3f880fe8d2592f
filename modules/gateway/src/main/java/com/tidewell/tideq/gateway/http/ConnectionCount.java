package com.tidewell.tideq.gateway.http;

/** The open connections whose last call was one tenant's. Safe for any thread. */
public interface ConnectionCount {
  int connections();

  void addConnections(int change);
}
