package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.transport.tls.Authority;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** boto3 in a shell that has run {@code eval "$(tideq env)"}. */
class EnvTest {
  private static final String SCRIPT =
      """
      import boto3
      print(boto3.client("sqs").create_queue(QueueName="jobs")["QueueUrl"])
      print(*(boto3.client(name).meta.endpoint_url for name in ("sns", "sts", "s3")))
      """;

  @TempDir private Path dir;

  @Test
  void behindABalancersOwnCertificateOnlyTideqsServicesMove() throws Exception {
    int port = FreePorts.take(1);
    int front = FreePorts.take(1);
    String url = "https://127.0.0.1:" + front;
    String hosts =
        "publicUrl: %s\nshards: 1\nnodes: [{host: 127.0.0.1, port: %d}]".formatted(url, port);
    var home = Files.createTempDirectory("tideq-test");
    Program.run(DevCluster.LAUNCHER, "init", "--hosts", write("hosts.yaml", hosts), "--dir", home)
        .succeeds();
    var company = Authority.create();
    var shown = company.issue(0, List.of("127.0.0.1"));
    String config =
        Files.readString(DevCluster.ROOT.resolve("deploy/haproxy.cfg"))
            .replaceAll("server node[23].*", "")
            .replace("10.0.1.5:9324", "127.0.0.1:" + port)
            .replace("[::]:443", "127.0.0.1:" + front)
            .replace(
                "/etc/haproxy/queues.pem", write("queues.pem", shown.certificate() + shown.key()))
            .replace("/etc/haproxy/tideq-ca.pem", home + "/ca.pem");

    try (var cluster = new DevCluster(DevCluster.LAUNCHER, home, 1, port)) {
      var early = cluster.run("env");
      assertThat(early.succeeds()).doesNotContain("AWS_CA_BUNDLE");
      assertThat(early.errors()).contains("does not answer");

      String program = Program.install("haproxy").resolve("haproxy").toString();
      var haproxy =
          new ProcessBuilder(program, "-db", "-n", "50", "-f", write("haproxy.cfg", config))
              .start();
      try {
        while (cluster.run("env").errors().contains("does not answer"))
          assertThat(haproxy.isAlive()).isTrue();
        assertThat(cluster.run("env").errors()).contains("TIDEQ_CA_FILE");

        var environment =
            Map.of(
                "TIDEQ_CLUSTER", home.toString(),
                "TIDEQ_CA_FILE", write("company.pem", company.identity().certificate()),
                "AWS_REGION", "eu-west-2",
                "AWS_EC2_METADATA_DISABLED", "true",
                "AWS_CONFIG_FILE", "/dev/null",
                "no_proxy", "*");
        var python = Program.install("boto3").resolve("bin/python");
        String shell = "eval \"$($0 env)\" && test -n \"$AWS_ENDPOINT_URL_SQS\" && $1 -";
        assertThat(
                Program.run(
                        environment,
                        SCRIPT,
                        List.of("sh", "-c", shell, DevCluster.LAUNCHER, python))
                    .succeeds())
            .startsWith(url)
            .endsWith(url + " " + url + " https://s3.eu-west-2.amazonaws.com");
        assertThat(
                Program.run(
                        environment,
                        "",
                        List.of(DevCluster.LAUNCHER, "env", "--beside-aws", "--json"))
                    .json()
                    .propertyNames())
            .containsExactly(
                "AWS_ENDPOINT_URL_SQS",
                "AWS_ENDPOINT_URL_SNS",
                "TIDEQ_ACCESS_KEY",
                "TIDEQ_SECRET_KEY",
                "TIDEQ_CA_FILE",
                "NODE_EXTRA_CA_CERTS");
      } finally {
        haproxy.destroyForcibly().waitFor();
      }
    }
  }

  private String write(String name, String text) throws Exception {
    return Files.writeString(dir.resolve(name), text).toString();
  }
}
