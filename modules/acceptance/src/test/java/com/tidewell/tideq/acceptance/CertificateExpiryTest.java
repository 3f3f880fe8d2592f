package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;

/** Node 2 shows an operator's certificate, and node 1 is asked for the status. */
class CertificateExpiryTest {
  @Test
  void aCertificateIsWarnedOfBeforeItsEndAndIsAProblemAfterItUntilItIsRenewed() throws Exception {
    try (var cluster = DevCluster.start(3, "--tls", "--shards", "1")) {
      String metrics = cluster.get(1, "/metrics", "none").join().body();
      for (String use : new String[] {"clients", "peers", "authority"})
        assertThat(metrics)
            .containsPattern("tideq_certificate_left_seconds\\{use=\"" + use + "\"} 6\\.3\\d*E8");
      assertThat(
              MetricsTest.found(
                  "tideq_certificate_\\w+",
                  Files.readString(DevCluster.ROOT.resolve("deploy/alerts.yaml"))))
          .isNotEmpty()
          .allMatch(metrics::contains);
      assertThat(status(cluster)).doesNotContain("certificate");

      var node = cluster.nodeDir(2);
      install(node, Duration.ofDays(5));
      Files.writeString(
          node.resolve("node.yaml"),
          "certificateFile: own.pem\nkeyFile: own.pem\n",
          StandardOpenOption.APPEND);
      cluster.kill(2);
      cluster.restart(2);
      DevCluster.await(
          "status warns",
          () -> status(cluster).contains("Warning: A certificate runs out within 5 days: node 2."));

      install(node, Duration.ofDays(-1));
      DevCluster.await(
          "it is a problem", () -> status(cluster).contains("\nA certificate has run out"));
      assertThat(cluster.run("status", "--check").status()).isOne();

      install(node, Duration.ofDays(89));
      DevCluster.await("it is renewed", () -> !status(cluster).contains("certificate"));
    }
  }

  private static String status(DevCluster cluster) {
    try {
      return cluster.run("status").succeeds();
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  /** One that was issued for 90 days, and has so much left. */
  private static void install(Path nodeDir, Duration left) throws Exception {
    var keys = KeyPairGenerator.getInstance("RSA").generateKeyPair();
    var name = new X500Principal("CN=queues.test");
    var end = Instant.now().plus(left);
    var certificate =
        new JcaX509v3CertificateBuilder(
                name,
                BigInteger.ONE,
                Date.from(end.minus(Duration.ofDays(90))),
                Date.from(end),
                name,
                keys.getPublic())
            .build(new JcaContentSignerBuilder("SHA256withRSA").build(keys.getPrivate()));
    try (var pem = new JcaPEMWriter(Files.newBufferedWriter(nodeDir.resolve("own.pem")))) {
      pem.writeObject(certificate);
      pem.writeObject(keys.getPrivate());
    }
  }
}
