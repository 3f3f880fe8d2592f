package com.tidewell.tideq.gateway.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.tidewell.tideq.gateway.http.Words;
import org.jspecify.annotations.Nullable;

/**
 * An access key's secret, with the signing keys that it last gave. Each is good for a day, a region
 * and a service, and takes four HMACs to derive. It belongs to one loop.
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

  /** Has the key before that, since an app that publishes and receives signs for two services. */
  private @Nullable Secret former;

  public Secret(String text) {
    this.text = text;
  }

  /** Brings it into the processor's cache. */
  public long prefetch() {
    return scope.length;
  }

  /** The one that has the key for that signature's scope, if any does. */
  @Nullable Secret keyedFor(Signature signature) {
    if (signature.head.is(signature.scopeStart(), signature.scopeEnd, scope)) return this;
    return former == null ? null : former.keyedFor(signature);
  }

  void keep(byte[] forScope, byte[] key) {
    if (scope.length > 0) former = copyOfKey();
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

  private Secret copyOfKey() {
    var copy = new Secret(text);
    copy.scope = scope;
    copy.key0 = key0;
    copy.key1 = key1;
    copy.key2 = key2;
    copy.key3 = key3;
    return copy;
  }
}
