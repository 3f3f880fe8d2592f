package com.tidewell.tideq.transport.tls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.util.encoders.DecoderException;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** Certificates and keys as PEM text. */
final class Pem {
  private Pem() {}

  static List<X509Certificate> certificates(String text) throws IOException {
    try {
      var found =
          CertificateFactory.getInstance("X.509")
              .generateCertificates(new ByteArrayInputStream(text.getBytes(ISO_8859_1)));
      if (found.isEmpty()) throw new IOException("there is no PEM certificate");
      return found.stream().map(X509Certificate.class::cast).toList();
    } catch (CertificateException e) {
      throw new IOException("there is no readable PEM certificate", e);
    }
  }

  /** Takes PKCS #8, and the older "RSA PRIVATE KEY" and "EC PRIVATE KEY". */
  static PrivateKey key(String text) throws IOException {
    try (var parser = new PEMParser(new StringReader(text))) {
      for (var item = parser.readObject(); item != null; item = parser.readObject()) {
        if ((item instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : item)
            instanceof PrivateKeyInfo key) {
          return new JcaPEMKeyConverter().getPrivateKey(key);
        }
      }
    } catch (DecoderException e) {
      throw new IOException("the private key is damaged", e);
    }
    throw new IOException("there is no PEM private key without a password");
  }

  static String write(String label, byte[] encoded) throws IOException {
    var text = new StringWriter();
    try (var writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(label, encoded));
    }
    return text.toString();
  }
}
