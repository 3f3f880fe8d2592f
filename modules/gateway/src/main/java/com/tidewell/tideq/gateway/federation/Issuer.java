package com.tidewell.tideq.gateway.federation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.tidewell.tideq.api.Role;
import com.tidewell.tideq.gateway.wire.SqsError;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.concurrent.Semaphore;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;

/** One OpenID provider. Its checks may block. */
public final class Issuer {
  private static final int MOST_UNDER_WAY = 256;

  /** All of a role that says how its issuer is reached. */
  record Address(String issuer, String keysUrl, String authority) {
    Address(Role role) {
      this(role.issuer(), role.keysUrl(), role.authority());
    }
  }

  /** So that an issuer which hangs holds up only its own tokens. */
  final Semaphore turns = new Semaphore(MOST_UNDER_WAY);

  private final IssuerKeys keys;

  Issuer(Address address) {
    keys = new IssuerKeys(address);
  }

  /** Whether keys from there can be believed: it has TLS, or never leaves the machine. */
  public static boolean isSecure(String url) {
    try {
      var uri = new URI(url);
      return uri.getHost() != null
          && uri.getUserInfo() == null
          && ("https".equals(uri.getScheme())
              || ("http".equals(uri.getScheme())
                  && List.of("localhost", "127.0.0.1", "[::1]").contains(uri.getHost())));
    } catch (URISyntaxException _) {
      return false;
    }
  }

  /**
   * Trusts just those certificates. Throws {@link IllegalArgumentException} if the text has none.
   */
  public static SSLSocketFactory trusting(String pem) {
    try {
      var store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (var certificate :
          CertificateFactory.getInstance("X.509")
              .generateCertificates(new ByteArrayInputStream(pem.getBytes(UTF_8))))
        store.setCertificateEntry("authority " + store.size(), certificate);
      if (store.size() == 0) throw new IllegalArgumentException("no certificate");
      var managers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      managers.init(store);
      var context = SSLContext.getInstance("TLS");
      context.init(null, managers.getTrustManagers(), null);
      return context.getSocketFactory();
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalArgumentException(e);
    }
  }

  /** Throws unless one of the issuer's keys has signed it. The time is the monotonic clock's. */
  void checkSignature(IdentityToken token, long nowMillis) {
    var known = keys.recent(nowMillis);
    if (known.trustedAt(nowMillis).stream().anyMatch(token::isSignedBy)) return;
    var later = keys.laterThan(known, nowMillis);
    if (!later.keys().equals(known.trustedAt(nowMillis))
        && later.trustedAt(nowMillis).stream().anyMatch(token::isSignedBy)) return;
    if (later.isReachable())
      throw IdentityToken.invalid("None of its issuer's keys has signed it.");
    throw SqsError.STS_ISSUER_UNREACHABLE.because(
        "The keys of the token's issuer could not be fetched. The node's log says why.");
  }
}
