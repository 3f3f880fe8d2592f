package com.tidewell.tideq.gateway.federation;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.ConcurrentHashMultiset;
import com.tidewell.tideq.api.Role;
import com.tidewell.tideq.gateway.wire.SqsError;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * The issuers that a node has met. Anyone can ask for a check, so none runs on a loop. Safe for any
 * thread.
 */
public final class Issuers {
  private static final int MOST_KEPT = 4_096;
  private static final int MOST_UNDER_WAY_OF_A_TENANT = 64;

  private final LoadingCache<Issuer.Address, Issuer> known =
      CacheBuilder.newBuilder().maximumSize(MOST_KEPT).build(CacheLoader.from(Issuer::new));
  private final ConcurrentHashMultiset<Long> underWay = ConcurrentHashMultiset.create();

  /**
   * Completes on the loop if the role's issuer has signed the token, and that is valid now.
   *
   * @param nowMillis by the monotonic clock
   */
  public CompletableFuture<?> verify(
      IdentityToken token,
      Role role,
      long account,
      long wallMillis,
      long nowMillis,
      Executor loop) {
    token.checkTimes(wallMillis);
    var issuer = known.getUnchecked(new Issuer.Address(role));
    if (underWay.add(account, 1) >= MOST_UNDER_WAY_OF_A_TENANT || !issuer.turns.tryAcquire()) {
      underWay.remove(account);
      throw SqsError.UNAVAILABLE.because(
          "Too many tokens of this tenant or issuer are being checked. Try again shortly.");
    }
    return CompletableFuture.runAsync(
            () -> issuer.checkSignature(token, nowMillis), Thread::startVirtualThread)
        .whenCompleteAsync(
            (_, _) -> {
              issuer.turns.release();
              underWay.remove(account);
            },
            loop);
  }
}
