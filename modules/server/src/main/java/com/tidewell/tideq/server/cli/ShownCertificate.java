package com.tidewell.tideq.server.cli;

import com.tidewell.tideq.client.Endpoints;
import com.tidewell.tideq.client.Trust;
import com.tidewell.tideq.server.UserException;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;

/** Looks at the certificate that an https endpoint shows. */
final class ShownCertificate {
  private static final int TIMEOUT_MILLIS = 3_000;

  private ShownCertificate() {}

  enum Verdict {
    TRUSTED,
    REFUSED,
    NO_ANSWER
  }

  /** Whether that authority vouches for it, for whichever host. */
  static Verdict judgedBy(Path authority, URI endpoint) throws IOException {
    return judge(trustingOnly(authority).context(), endpoint, /* checksHost= */ false);
  }

  /** Whether one of the system's authorities does. */
  static Verdict judgedBySystem(URI endpoint) {
    return judge(new Trust(null).sslContext(), endpoint, /* checksHost= */ false);
  }

  /** Whether it is trusted, but for other hosts. False if the endpoint does not answer. */
  static boolean lacksHost(SSLContext context, URI endpoint) {
    return judge(context, endpoint, /* checksHost= */ true) == Verdict.REFUSED
        && judge(context, endpoint, /* checksHost= */ false) == Verdict.TRUSTED;
  }

  private static Verdict judge(SSLContext context, URI endpoint, boolean checksHost) {
    int port = Endpoints.portOf(endpoint);
    try (var socket = (SSLSocket) context.getSocketFactory().createSocket()) {
      var parameters = socket.getSSLParameters();
      if (checksHost) parameters.setEndpointIdentificationAlgorithm("HTTPS");
      socket.setSSLParameters(parameters);
      socket.setSoTimeout(TIMEOUT_MILLIS);
      socket.connect(new InetSocketAddress(endpoint.getHost(), port), TIMEOUT_MILLIS);
      socket.startHandshake();
      return Verdict.TRUSTED;
    } catch (IOException e) {
      return e.getCause() instanceof CertificateException ? Verdict.REFUSED : Verdict.NO_ANSWER;
    }
  }

  private static JdkSslContext trustingOnly(Path authority) throws IOException {
    var builder = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
    try {
      return (JdkSslContext) builder.trustManager(authority.toFile()).build();
    } catch (IllegalArgumentException e) {
      throw new UserException(authority + " cannot be read as a PEM certificate.", e);
    }
  }
}
