package com.tidewell.tideq.server.cli;

import com.tidewell.tideq.client.Endpoints;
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

  /** Whether that authority does not vouch for it. False if the endpoint does not answer. */
  static boolean isForeignTo(Path authority, URI endpoint) throws IOException {
    return isRefused(trustingOnly(authority).context(), endpoint, /* checksHost= */ false);
  }

  /** Whether it is trusted, but for other hosts. False if the endpoint does not answer. */
  static boolean lacksHost(SSLContext context, URI endpoint) {
    return isRefused(context, endpoint, /* checksHost= */ true)
        && !isRefused(context, endpoint, /* checksHost= */ false);
  }

  private static boolean isRefused(SSLContext context, URI endpoint, boolean checksHost) {
    int port = Endpoints.portOf(endpoint);
    try (var socket = (SSLSocket) context.getSocketFactory().createSocket()) {
      var parameters = socket.getSSLParameters();
      if (checksHost) parameters.setEndpointIdentificationAlgorithm("HTTPS");
      socket.setSSLParameters(parameters);
      socket.setSoTimeout(TIMEOUT_MILLIS);
      socket.connect(new InetSocketAddress(endpoint.getHost(), port), TIMEOUT_MILLIS);
      socket.startHandshake();
      return false;
    } catch (IOException e) {
      return e.getCause() instanceof CertificateException;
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
