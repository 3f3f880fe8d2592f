package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** A pod has a service account's token and no secret. Its SDK's default chain does the rest. */
@Timeout(240)
class WebIdentityTest {
  private static final String SEND_IN_PYTHON =
      "import boto3; boto3.client('sqs').send_message(QueueUrl='app-jobs', MessageBody='python')";
  private static final String SEND_IN_JAVASCRIPT =
      "new (require('@aws-sdk/client-sqs').SQS)({useQueueUrlAsEndpoint: false}).sendMessage({QueueUrl: 'app-jobs', MessageBody: 'js'})";

  @Test
  void stockSdksTradeAKubernetesTokenThroughKillsAndARestoreUntilTheRoleIsDeleted(@TempDir Path dir)
      throws Exception {
    try (var cluster = DevCluster.start(3, "--shards", "2");
        var tenant = new Tenant(cluster);
        var kubernetes = new Kubernetes(dir)) {
      tenant.createQueue("app-jobs");
      String arn =
          cluster
              .run(
                  "role",
                  "create",
                  tenant.name(),
                  "sender",
                  "--issuer",
                  kubernetes.issuer,
                  "--issuer-ca",
                  kubernetes.authority,
                  "--subject",
                  "system:serviceaccount:billing:*",
                  "--audience",
                  "tideq",
                  "--rights",
                  "send",
                  "--prefix",
                  "app-")
              .succeeds();
      var file =
          Files.writeString(dir.resolve("token"), kubernetes.token("billing", "api", "tideq"));
      var pod = new HashMap<>(tenant.awsEnvironment());
      pod.keySet().removeIf(name -> name.contains("ACCESS_KEY"));
      pod.put("AWS_ROLE_ARN", arn);
      pod.put("AWS_WEB_IDENTITY_TOKEN_FILE", file.toString());
      pod.put("NODE_PATH", Program.install("js").resolve("node_modules").toString());

      python(pod, SEND_IN_PYTHON).succeeds();
      Program.run(pod, "", List.of("node", "-e", SEND_IN_JAVASCRIPT)).succeeds();
      assertThat(tenant.counts("app-jobs")).containsExactly(2, 0, 0);
      assertThat(
              python(pod, "import boto3; boto3.client('sqs').receive_message(QueueUrl='app-jobs')")
                  .fails())
          .contains("AccessDenied");

      var stranger = new HashMap<>(pod);
      stranger.put(
          "AWS_WEB_IDENTITY_TOKEN_FILE",
          Files.writeString(dir.resolve("other"), kubernetes.token("games", "api", "tideq"))
              .toString());
      assertThat(python(stranger, SEND_IN_PYTHON).fails()).contains("IDPRejectedClaim");

      var session = new HashMap<>(pod);
      var issued =
          JsonMapper.shared()
              .readTree(
                  python(
                          pod,
                          "import boto3, json; print(json.dumps(boto3.Session().get_credentials().get_frozen_credentials()))")
                      .succeeds());
      session.put("AWS_ACCESS_KEY_ID", issued.path(0).asString());
      session.put("AWS_SECRET_ACCESS_KEY", issued.path(1).asString());
      session.put("AWS_SESSION_TOKEN", issued.path(2).asString());
      session.put("AWS_ENDPOINT_URL", cluster.endpoint(2).toString());
      cluster.kill(1);
      python(session, SEND_IN_PYTHON).succeeds();
      cluster.restart(1);
      cluster.awaitReady(1);

      var backup = dir.resolve("backup");
      cluster.run("catalog", "backup", backup).succeeds();
      cluster.admin("RemoveTenant", Map.of("name", tenant.name(), "graceSeconds", 0));
      String list = "import boto3; boto3.client('sqs').list_queues()";
      assertThat(python(session, list).fails()).contains("InvalidClientTokenId");
      DevCluster.await("the tenant can be restored", () -> restores(cluster, backup));
      assertThat(python(pod, list).fails()).contains("suspended");
      cluster.run("tenant", "resume", tenant.name()).succeeds();
      python(pod, SEND_IN_PYTHON).succeeds();

      assertThat(cluster.run("role", "list", tenant.name()).succeeds())
          .contains("sender", "billing:*");
      cluster.run("role", "delete", tenant.name(), "sender").succeeds();
      assertThat(python(session, list).fails()).contains("InvalidClientTokenId");
      assertThat(python(pod, list).fails()).contains("IDPRejectedClaim");
    }
  }

  private static boolean restores(DevCluster cluster, Path backup) {
    try {
      return cluster.run("catalog", "restore", backup, "--yes").status() == 0;
    } catch (IOException | InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  private static Program python(Map<String, String> environment, String script) throws Exception {
    return Program.run(
        environment, "", List.of(Program.install("boto3").resolve("bin/python"), "-c", script));
  }
}
