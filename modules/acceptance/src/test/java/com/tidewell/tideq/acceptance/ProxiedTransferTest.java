package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The other endpoint has a port on which nothing listens, so only the proxy can reach it. */
class ProxiedTransferTest extends TransferStory {
  private final String closedPort = "localhost:" + FreePorts.take(1);

  ProxiedTransferTest(Tenant tenant, @TempDir Path dir) throws Exception {
    super(tenant, dir);
    environment.put("no_proxy", "");
  }

  @Test
  void anImportTakesTheProxyToItsSourceAloneUnlessThatIsExempt() throws Exception {
    String url = tenant.createQueue("jobs");
    String source = "http://" + closedPort + "/123456789012/jobs";
    try (var other = new OtherService();
        var proxy = new TunnelProxy(URI.create(other.url("jobs")).getPort())) {
      other.visible.addAll(BODIES);
      environment.put("http_proxy", proxy.url("ops:wrong"));
      assertThat(tideq("import", "jobs", "--from", source).fails())
          .contains(source + " could not be reached", "the proxy 127.0.0.1", "407")
          .doesNotContain("wrong")
          .hasLineCount(1);

      environment.put("http_proxy", proxy.url(TunnelProxy.LOGIN));
      environment.put("no_proxy", "localhost");
      assertThat(tideq("import", "jobs", "--from", source).fails()).contains("refused");
      assertThat(proxy.targets).isEmpty();

      environment.put("no_proxy", "");
      tideq("import", "jobs", "--from", source).succeeds();
      assertThat(proxy.targets).containsExactly(closedPort);
    }
    assertThat(drain(url)).containsExactlyInAnyOrderElementsOf(BODIES);
  }

  @Test
  void anExportChecksItsTargetsCertificateInsideTheTunnel() throws Exception {
    tenant.send(tenant.createQueue("jobs"), "job");
    try (var far = DevCluster.start(1, "--shards", "1", "--tls");
        var owner = new Tenant(far);
        var proxy = new TunnelProxy(far.endpoint(1).getPort())) {
      String url = owner.createQueue("jobs");
      String target = "https://" + closedPort + URI.create(url).getPath();
      environment.putAll(owner.awsEnvironment());
      environment.put("https_proxy", proxy.url(TunnelProxy.LOGIN));
      assertThat(tideq("export", "jobs", "--to", target).fails()).contains("no TLS handshake");

      environment.put("AWS_CA_BUNDLE", far.clusterFile().resolveSibling("ca.pem").toString());
      tideq("export", "jobs", "--to", target).succeeds();

      assertThat(owner.take(url).body()).isEqualTo("job");
    }
  }
}
