package com.tidewell.tideq.client;

import java.net.URI;
import java.util.Arrays;

/** A call's bytes, for a tool that manages its own socket. */
public final class RawRequest {
  private RawRequest() {}

  /** Signed as of now. */
  public static byte[] of(Call call, URI endpoint) {
    long nowSeconds = System.currentTimeMillis() / 1000;
    byte[] head = new RequestSigner().head(call, endpoint.getRawAuthority(), nowSeconds);
    byte[] request = Arrays.copyOf(head, head.length + call.json().length);
    System.arraycopy(call.json(), 0, request, head.length, call.json().length);
    return request;
  }
}
