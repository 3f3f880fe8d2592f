package com.tidewell.tideq.transport.tls;

import com.google.common.base.CharMatcher;
import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.HexFormat;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A cluster's own certificate authority. It vouches for nodes, and for nothing else. */
public record Authority(Identity identity) {
  /** Long, because a cluster whose certificates all lapse on one day stops on that day. */
  private static final Duration LIFETIME = Duration.ofDays(20 * 365);

  private static final Duration CLOCK_SLACK = Duration.ofDays(1);
  private static final int SERIAL_BITS = 128;
  private static final SecureRandom RANDOM = new SecureRandom();

  public static Authority create() throws IOException {
    try {
      var keys = newKeys();
      var name =
          new X500Principal("CN=Tideq cluster " + HexFormat.of().toHexDigits(RANDOM.nextLong()));
      var draft =
          draft(name, keys.getPublic(), name, keys.getPublic())
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      return new Authority(sign(draft, keys.getPrivate(), keys));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot make a certificate authority: " + e.getMessage(), e);
    }
  }

  /** Makes the certificate by which peers know a node's ID, and clients its host names. */
  public Identity issue(int node, Collection<String> hosts) throws IOException {
    try {
      var keys = newKeys();
      var issuer = identity.chain().getFirst();
      var names = hosts.stream().distinct().map(Authority::hostName).toArray(GeneralName[]::new);
      var purposes =
          new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
      var draft =
          draft(
                  issuer.getSubjectX500Principal(),
                  issuer.getPublicKey(),
                  PeerTls.nameOf(node),
                  keys.getPublic())
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
              .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
      return sign(draft, identity.privateKey(), keys);
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot make a certificate: " + e.getMessage(), e);
    }
  }

  /** A certificate's names have no final dot (RFC 5280, 4.2.1.6), and clients drop theirs. */
  private static GeneralName hostName(String host) {
    return InetAddresses.isInetAddress(host)
        ? new GeneralName(GeneralName.iPAddress, host)
        : new GeneralName(GeneralName.dNSName, CharMatcher.is('.').trimTrailingFrom(host));
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    var generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256, RANDOM);
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder draft(
      X500Principal issuer, PublicKey issuerKey, X500Principal subject, PublicKey subjectKey)
      throws GeneralSecurityException, IOException {
    var now = Instant.now();
    var ids = new JcaX509ExtensionUtils();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(SERIAL_BITS, RANDOM),
            Date.from(now.minus(CLOCK_SLACK)),
            Date.from(now.plus(LIFETIME)),
            subject,
            subjectKey)
        .addExtension(
            Extension.subjectKeyIdentifier, false, ids.createSubjectKeyIdentifier(subjectKey))
        .addExtension(
            Extension.authorityKeyIdentifier, false, ids.createAuthorityKeyIdentifier(issuerKey));
  }

  private static Identity sign(
      X509v3CertificateBuilder draft, PrivateKey issuerKey, KeyPair subject)
      throws OperatorCreationException, IOException {
    var certificate = draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey));
    return new Identity(
        Pem.write("CERTIFICATE", certificate.getEncoded()),
        Pem.write("PRIVATE KEY", subject.getPrivate().getEncoded()));
  }
}
