package com.tidewell.tideq.server.cli;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import javax.net.ssl.SSLSocket;

/** Looks at the certificate that an https endpoint shows. */
final class ShownCertificate {
  private static final int TIMEOUT_MILLIS = 3_000;
  private static final int HTTPS_PORT = 443;

  private ShownCertificate() {}

  /** Whether that authority does not vouch for it. False if the endpoint does not answer. */
  static boolean isForeignTo(Path authority, URI endpoint) throws IOException {
    var context =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(authority.toFile())
                .build();
    int port = endpoint.getPort() < 0 ? HTTPS_PORT : endpoint.getPort();
    try (var socket = (SSLSocket) context.context().getSocketFactory().createSocket()) {
      socket.setSoTimeout(TIMEOUT_MILLIS);
      socket.connect(new InetSocketAddress(endpoint.getHost(), port), TIMEOUT_MILLIS);
      socket.startHandshake();
      return false;
    } catch (IOException e) {
      return e.getCause() instanceof CertificateException;
    }
  }
}
