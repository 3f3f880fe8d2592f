package com.tidewell.tideq.transport.tls;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;

/** Certificates and keys as PEM text. */
final class Pem {
  private static final Pattern BLOCK =
      Pattern.compile("-----BEGIN ([A-Z ]+)-----([^-]*)-----END \\1-----");

  private Pem() {}

  /** Passes over whatever else the text holds, such as the key. */
  static List<X509Certificate> certificates(String text) throws IOException {
    var found = new ArrayList<X509Certificate>();
    try {
      var factory = CertificateFactory.getInstance("X.509");
      for (var block : blocks(text, "CERTIFICATE")) {
        found.add((X509Certificate) factory.generateCertificate(new ByteArrayInputStream(block)));
      }
    } catch (CertificateException | IllegalArgumentException e) {
      throw new IOException("a certificate is damaged", e);
    }
    if (found.isEmpty()) throw new IOException("there is no PEM certificate");
    return found;
  }

  /** Takes PKCS #8, and the older "RSA PRIVATE KEY" and "EC PRIVATE KEY". */
  static PrivateKey key(String text, String algorithm) throws IOException {
    try {
      var blocks = blocks(text, "PRIVATE KEY");
      var encoded = blocks.isEmpty() ? OlderKeys.toPkcs8(text) : blocks.getFirst();
      return KeyFactory.getInstance(algorithm).generatePrivate(new PKCS8EncodedKeySpec(encoded));
    } catch (GeneralSecurityException | IllegalArgumentException | IllegalStateException e) {
      throw new IOException("the key is damaged, or does not belong to the certificate", e);
    }
  }

  static String write(String label, byte[] encoded) {
    var body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(encoded);
    return "-----BEGIN %s-----\n%s\n-----END %s-----\n".formatted(label, body, label);
  }

  private static List<byte[]> blocks(String text, String label) {
    return BLOCK
        .matcher(text)
        .results()
        .filter(block -> block.group(1).equals(label))
        .map(block -> Base64.getMimeDecoder().decode(block.group(2)))
        .toList();
  }

  /** Kept apart because Bouncy Castle's signed jar costs a node megabytes once it is opened. */
  private static final class OlderKeys {
    static byte[] toPkcs8(String text) throws IOException {
      try (var parser = new PEMParser(new StringReader(text))) {
        for (var item = parser.readObject(); item != null; item = parser.readObject()) {
          if (item instanceof PEMKeyPair pair) return pair.getPrivateKeyInfo().getEncoded();
        }
      }
      throw new IOException("there is no PEM private key without a password");
    }
  }
}
