package com.tidewell.tideq.gateway.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.tidewell.tideq.gateway.http.Words;

/**
 * An access key's secret, with the signing key that it last gave. That one is good for a day and a
 * region, and takes four HMACs to derive. It belongs to one loop.
 */
public final class Secret {
  private static final byte[] NO_SCOPE = {};

  private final String text;
  private byte[] scope = NO_SCOPE;

  /** The signing key. An array would be one more cache miss for every call. */
  private long key0;

  private long key1;
  private long key2;
  private long key3;

  public Secret(String text) {
    this.text = text;
  }

  /** Brings it into the processor's cache. */
  public long prefetch() {
    return scope.length;
  }

  /** What the signing key is for. */
  byte[] scope() {
    return scope;
  }

  void keep(byte[] forScope, byte[] key) {
    scope = forScope;
    key0 = Words.get(key, 0);
    key1 = Words.get(key, Long.BYTES);
    key2 = Words.get(key, 2 * Long.BYTES);
    key3 = Words.get(key, 3 * Long.BYTES);
  }

  /** The HMAC's last key must have been no longer. */
  void setKeyOf(Hmac hmac) {
    hmac.setKeyWord(0, key0);
    hmac.setKeyWord(1, key1);
    hmac.setKeyWord(2, key2);
    hmac.setKeyWord(3, key3);
  }

  byte[] derive(String forScope) {
    byte[] derived = ("AWS4" + text).getBytes(UTF_8);
    for (String step : Splitter.on('/').split(forScope)) {
      byte[] bytes = step.getBytes(UTF_8);
      derived = new Hmac(derived).sign(bytes, 0, bytes.length);
    }
    return derived;
  }
}
