package com.tidewell.tideq.client;

import io.netty.handler.proxy.HttpProxyHandler;
import java.net.InetSocketAddress;

/**
 * A proxy that opens tunnels on {@code CONNECT}.
 *
 * @param user empty if it needs no login
 */
public record HttpProxy(String host, int port, String user, String password) {
  HttpProxyHandler newHandler() {
    var address = new InetSocketAddress(host, port);
    return user.isEmpty()
        ? new HttpProxyHandler(address)
        : new HttpProxyHandler(address, user, password);
  }

  /** Leaves the login out. */
  @Override
  public String toString() {
    return "the proxy " + host + ":" + port;
  }
}
