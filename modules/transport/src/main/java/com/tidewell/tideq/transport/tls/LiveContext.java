package com.tidewell.tideq.transport.tls;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A TLS context that follows a certificate's files as they are replaced. */
final class LiveContext {
  /** Turns a key and its chain into a context. */
  @FunctionalInterface
  interface Recipe {
    SslContext build(PrivateKey key, List<X509Certificate> chain) throws IOException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(LiveContext.class);

  private final Path certificateFile;
  private final Path keyFile;
  private final Recipe recipe;
  private volatile SslContext context;
  private volatile Validity validity;
  private Identity loaded;
  private @Nullable String lastComplaint;

  LiveContext(Path certificateFile, Path keyFile, Recipe recipe) throws IOException {
    this.certificateFile = certificateFile;
    this.keyFile = keyFile;
    this.recipe = recipe;
    loaded = Identity.read(certificateFile, keyFile);
    context = build(loaded);
    validity = Validity.ofFirstToEnd(loaded.chain());
  }

  SslContext current() {
    return context;
  }

  /** Of the chain in use, which may no longer be the one in the file. */
  Validity validity() {
    return validity;
  }

  /** Reads the files again. Until they make a usable pair, the last good one stays in use. */
  synchronized void refresh() {
    try {
      var found = Identity.read(certificateFile, keyFile);
      if (!found.equals(loaded)) {
        context = build(found);
        validity = Validity.ofFirstToEnd(found.chain());
        loaded = found;
        LOG.info("Loaded {}, valid until {}", certificateFile, validity.end());
      }
      lastComplaint = null;
    } catch (IOException e) {
      var complaint = e.toString();
      if (!complaint.equals(lastComplaint)) LOG.warn("Keeping the old certificate: {}", complaint);
      lastComplaint = complaint;
    }
  }

  private SslContext build(Identity identity) throws IOException {
    try {
      return recipe.build(identity.privateKey(), identity.chain());
    } catch (IOException | IllegalArgumentException e) {
      throw new IOException(
          "cannot use %s with %s: %s".formatted(certificateFile, keyFile, e.getMessage()), e);
    }
  }
}
