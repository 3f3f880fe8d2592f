package com.tidewell.tideq.gateway;

import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.gateway.http.HttpCall;

/**
 * What a node serves beside the API, without a signature. No page takes a POST to the root, or to a
 * path that starts with a digit.
 */
@FunctionalInterface
public interface Pages {
  /** Gives false if the path is not a page's. Otherwise it must respond once, on this loop. */
  boolean serve(HttpCall call, Loop loop);
}
