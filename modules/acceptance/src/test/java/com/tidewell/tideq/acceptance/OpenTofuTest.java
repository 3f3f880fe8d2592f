package com.tidewell.tideq.acceptance;

import static com.tidewell.tideq.acceptance.StockClients.SCRIPTS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * The provider spends five minutes in waits of its own, so this starts first, beside other tests.
 */
@Order(1)
@Execution(ExecutionMode.CONCURRENT)
@ExtendWith(SharedCluster.class)
class OpenTofuTest {
  @Test
  void appliesImportsPlansNothingAndDestroys(Tenant tenant, @TempDir Path scratch)
      throws Exception {
    var clients = new StockClients(tenant, scratch);
    var installed = Program.install("tofu");
    var tofu = installed.resolve("bin/tofu");
    Files.writeString(clients.tofuSettings(), usingProviderIn(installed.resolve("plugins")));
    for (String file : List.of("queues.tf", "topics.tf"))
      Files.copy(SCRIPTS.resolve(file), scratch.resolve(file));
    String endpoint = "-var=endpoint=" + tenant.endpoints().getFirst();

    assertThat(clients.run(tofu, "apply", "-auto-approve", endpoint)).contains("8 added");
    assertThat(tenant.errorOf("ReceiveMessage", Map.of("QueueUrl", "dead")))
        .contains("AccessDenied");
    assertThat(clients.run(tofu, "plan", "-detailed-exitcode", endpoint)).contains("No changes");
    clients.run(tofu, "state", "rm", "aws_sqs_queue.routes");
    String url = "https://sqs.us-east-1.tideq.invalid/" + tenant.accountId() + "/routes.fifo";
    clients.run(tofu, "import", endpoint, "aws_sqs_queue.routes", url);
    assertThat(clients.run(tofu, "plan", "-detailed-exitcode", endpoint)).contains("No changes");
    assertThat(clients.run(tofu, "destroy", "-auto-approve", endpoint)).contains("8 destroyed");
    assertThat(tenant.sqs().listQueues().queueUrls()).isEmpty();
  }

  /** With these settings OpenTofu needs no {@code init}, and asks no registry. */
  private static String usingProviderIn(Path plugins) throws IOException {
    try (var files = Files.walk(plugins)) {
      var provider =
          files
              .filter(file -> file.getFileName().toString().startsWith("terraform-provider-aws"))
              .findAny()
              .orElseThrow();
      return """
      provider_installation {
        dev_overrides {
          "hashicorp/aws" = "%s"
        }
      }
      """
          .formatted(provider.getParent());
    }
  }
}
