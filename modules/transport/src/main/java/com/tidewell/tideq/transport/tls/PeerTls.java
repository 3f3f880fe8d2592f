package com.tidewell.tideq.transport.tls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.security.auth.x500.X500Principal;

/** Mutual TLS between nodes. Each trusts only the cluster's authority, and is known by its ID. */
public final class PeerTls {
  private final LiveContext dialling;
  private final LiveContext listening;
  private final Validity authority;

  public PeerTls(Path authorityFile, Path certificateFile, Path keyFile) throws IOException {
    var authorities = authorities(authorityFile);
    authority = Validity.ofFirstToEnd(authorities);
    dialling =
        new LiveContext(
            certificateFile,
            keyFile,
            (key, chain) ->
                SslContextBuilder.forClient()
                    .keyManager(key, chain)
                    .trustManager(authorities)
                    // The ID is what matters, and a peer may be reached at any address.
                    .endpointIdentificationAlgorithm(null)
                    .protocols("TLSv1.3")
                    .build());
    listening =
        new LiveContext(
            certificateFile,
            keyFile,
            (key, chain) ->
                SslContextBuilder.forServer(key, chain)
                    .trustManager(authorities)
                    .clientAuth(ClientAuth.REQUIRE)
                    .protocols("TLSv1.3")
                    .build());
  }

  /** Whether the other end of a finished handshake showed that node's certificate. */
  public static boolean isFrom(SslHandler tls, int node) {
    try {
      return tls.engine().getSession().getPeerPrincipal().equals(nameOf(node));
    } catch (SSLPeerUnverifiedException _) {
      return false;
    }
  }

  public SslHandler dialler(Channel channel) {
    return dialling.current().newHandler(channel.alloc());
  }

  public SslHandler listener(Channel channel) {
    return listening.current().newHandler(channel.alloc());
  }

  /** Takes up a renewed certificate for new links. It reads files, so keep it off the loops. */
  public void refresh() {
    dialling.refresh();
    listening.refresh();
  }

  public Validity validity() {
    return listening.validity();
  }

  public Validity authorityValidity() {
    return authority;
  }

  static X500Principal nameOf(int node) {
    return new X500Principal("CN=Tideq node " + node);
  }

  private static List<X509Certificate> authorities(Path file) throws IOException {
    var text = Files.readString(file, ISO_8859_1);
    try {
      return Pem.certificates(text);
    } catch (IOException e) {
      throw new IOException("cannot use " + file + ": " + e.getMessage(), e);
    }
  }
}
