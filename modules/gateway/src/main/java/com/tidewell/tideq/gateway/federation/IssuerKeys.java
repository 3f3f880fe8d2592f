package com.tidewell.tideq.gateway.federation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.CharMatcher;
import com.google.common.util.concurrent.Uninterruptibles;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jose.util.JSONObjectUtils;
import java.io.IOException;
import java.net.URI;
import java.text.ParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.ReentrantLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An issuer's keys as they were last fetched. Its times are monotonic, and its methods may block.
 */
final class IssuerKeys {
  private static final Logger LOG = LoggerFactory.getLogger(IssuerKeys.class);
  private static final int PATIENCE_MILLIS = 4_000;
  private static final long FETCH_MILLIS = 2 * PATIENCE_MILLIS;
  private static final int MOST_DOCUMENT_BYTES = 256 << 10;
  private static final long FRESH_MILLIS = 5 * 60_000;

  /** They are fetched at most twice in this time. */
  private static final long REFETCH_MILLIS = 10_000;

  /** For so long the last keys stand in for an issuer that does not answer. */
  private static final long OUTAGE_MILLIS = 24 * 3_600_000;

  /** For so long from the start of a fetch that failed, the issuer counts as down. */
  private static final long DOWN_MILLIS = 30_000;

  private static final long LONG_AGO = Long.MIN_VALUE / 2;

  /**
   * What the latest attempt to fetch them has left.
   *
   * @param fetchedMillis of the latest that succeeded
   */
  record Known(List<JWK> keys, long fetchedMillis, boolean isReachable) {
    List<JWK> trustedAt(long nowMillis) {
      return nowMillis - fetchedMillis < OUTAGE_MILLIS ? keys : List.of();
    }
  }

  private final Issuer.Address address;
  private final DefaultResourceRetriever retriever;
  private final ReentrantLock fetching = new ReentrantLock();
  private volatile Known known = new Known(List.of(), LONG_AGO, false);
  private volatile long failedMillis = LONG_AGO;
  private volatile boolean isFetching;
  private volatile long lastTryMillis = LONG_AGO;
  private long tryBeforeMillis = LONG_AGO;

  IssuerKeys(Issuer.Address address) {
    this.address = address;
    retriever =
        new DefaultResourceRetriever(
            PATIENCE_MILLIS,
            PATIENCE_MILLIS,
            MOST_DOCUMENT_BYTES,
            /* disconnectAfterUse= */ true,
            address.authority().isEmpty() ? null : Issuer.trusting(address.authority()));
  }

  /** Renews old ones first. Only while the issuer is down does it not wait for another's fetch. */
  Known recent(long nowMillis) {
    var seen = known;
    boolean isDown = !seen.isReachable && nowMillis - failedMillis < DOWN_MILLIS;
    return nowMillis - seen.fetchedMillis < FRESH_MILLIS || (isDown && fetching.isLocked())
        ? seen
        : laterThan(seen, nowMillis);
  }

  /** Gives the same ones if they have been fetched too often. */
  Known laterThan(Known seen, long nowMillis) {
    // A read's timeout does not end a fetch whose answer trickles, so that counts as an outage.
    long waitMillis = Math.clamp(lastTryMillis + FETCH_MILLIS - nowMillis, 0, FETCH_MILLIS);
    if (!Uninterruptibles.tryLockUninterruptibly(
        fetching, isFetching ? waitMillis : FETCH_MILLIS, MILLISECONDS))
      return new Known(seen.keys, seen.fetchedMillis, false);
    try {
      if (known.equals(seen) && nowMillis - tryBeforeMillis >= REFETCH_MILLIS) {
        tryBeforeMillis = lastTryMillis;
        lastTryMillis = nowMillis;
        isFetching = true;
        known = fetchKeys(nowMillis);
      }
      return known;
    } finally {
      isFetching = false;
      fetching.unlock();
    }
  }

  /** Each time from where the discovery document says. */
  private Known fetchKeys(long nowMillis) {
    try {
      var set =
          JSONObjectUtils.parse(
              fetch(address.keysUrl().isEmpty() ? discover() : address.keysUrl()));
      if (!(set.get("keys") instanceof List<?> listed))
        throw new IOException("its set has no list of keys");
      return new Known(readableOf(listed), nowMillis, true);
    } catch (IOException | ParseException | RuntimeException e) {
      LOG.warn("Cannot fetch the keys of the issuer {}: {}", address.issuer(), e.toString());
      failedMillis = nowMillis;
      return new Known(known.keys, known.fetchedMillis, false);
    }
  }

  /** RFC 7517, section 5: a key that cannot be read is skipped. */
  @SuppressWarnings("unchecked") // The names in a JSON object are texts.
  private List<JWK> readableOf(List<?> listed) {
    var keys = new ArrayList<JWK>();
    String problem = "";
    for (Object each : listed) {
      try {
        var key = JWK.parse((Map<String, Object>) each).toPublicJWK();
        if (key != null) keys.add(key);
      } catch (ParseException | RuntimeException e) {
        problem = e.toString();
      }
    }
    if (!problem.isEmpty())
      LOG.info("Skipped a key of the issuer {}: {}", address.issuer(), problem);
    return keys;
  }

  private String discover() throws IOException, ParseException {
    String base = CharMatcher.is('/').trimTrailingFrom(address.issuer());
    var document = JSONObjectUtils.parse(fetch(base + "/.well-known/openid-configuration"));
    if (!address.issuer().equals(document.get("issuer")))
      throw new IOException("its discovery document names another issuer");
    if (document.get("jwks_uri") instanceof String url
        && Issuer.isSecure(url)
        && (url.startsWith("https:") || base.startsWith("http:"))) return url;
    throw new IOException("its discovery document has no jwks_uri with https");
  }

  private String fetch(String url) throws IOException {
    return retriever.retrieveResource(URI.create(url).toURL()).getContent();
  }
}
