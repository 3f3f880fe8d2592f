package com.tidewell.tideq.transport.tls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.util.List;

/**
 * A certificate and its private key, both as PEM text.
 *
 * @param certificate may be followed by those of intermediate authorities
 */
public record Identity(String certificate, String key) {
  static Identity read(Path certificateFile, Path keyFile) throws IOException {
    return new Identity(
        Files.readString(certificateFile, ISO_8859_1), Files.readString(keyFile, ISO_8859_1));
  }

  List<X509Certificate> chain() throws IOException {
    return Pem.certificates(certificate);
  }

  /** Refuses another certificate's key, which is what one sees halfway through a renewal. */
  PrivateKey privateKey() throws IOException {
    var publicKey = chain().getFirst().getPublicKey();
    var algorithm =
        switch (publicKey.getAlgorithm()) {
          case "RSA" -> "SHA256withRSA";
          case "EC" -> "SHA256withECDSA";
          default ->
              throw new IOException("the key must be RSA or EC, not " + publicKey.getAlgorithm());
        };
    var privateKey = Pem.key(key, publicKey.getAlgorithm());
    if (!arePair(algorithm, privateKey, publicKey)) {
      throw new IOException("the key does not belong to the certificate");
    }
    return privateKey;
  }

  private static boolean arePair(String algorithm, PrivateKey privateKey, PublicKey publicKey) {
    try {
      var signer = Signature.getInstance(algorithm);
      signer.initSign(privateKey);
      var verifier = Signature.getInstance(algorithm);
      verifier.initVerify(publicKey);
      return verifier.verify(signer.sign());
    } catch (GeneralSecurityException _) {
      return false;
    }
  }

  /** Leaves the key out. */
  @Override
  public String toString() {
    return certificate;
  }
}
