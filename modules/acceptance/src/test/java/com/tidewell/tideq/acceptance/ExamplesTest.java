package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.class)
class ExamplesTest {
  @Test
  void theWorkerKeepsAJobThatTakesOverTwiceItsLease(Tenant tenant) throws Exception {
    var python = Program.install("boto3").resolve("bin/python");
    String url = tenant.createQueue("jobs");
    String id = tenant.send(url, "{\"seconds\": 10}");
    var command =
        List.of(
            python,
            DevCluster.ROOT.resolve("examples/worker.py"),
            "jobs",
            "--lease-seconds=4",
            "--drain");

    try (var background = Executors.newSingleThreadExecutor()) {
      var worker = background.submit(() -> Program.run(tenant.awsEnvironment(), "", command));
      DevCluster.await(
          "the worker has the job", () -> worker.isDone() || tenant.counts(url).get(1) == 1);
      DevCluster.await(
          "the worker ends",
          () -> {
            assertThat(tenant.receive(url)).as("what a rival receives").isEmpty();
            return worker.isDone();
          });
      assertThat(worker.get()).isEqualTo(new Program(0, "", "finished " + id + "\n"));
    }
    assertThat(tenant.counts(url)).containsExactly(0, 0, 0);
  }

  @Test
  void theWorkerRetriesADeleteThatHangsBeforeItsLeaseEnds(Tenant tenant) throws Exception {
    String url = tenant.createQueue("jobs");
    String id = tenant.send(url, "{\"seconds\": 0}");

    var worker = drainThrough("hung_delete.py", tenant);

    assertThat(worker.errors()).isEqualTo("finished " + id + "\n");
    assertThat(Double.parseDouble(worker.succeeds())).as("seconds until the retry").isLessThan(30);
    assertThat(tenant.counts(url)).containsExactly(0, 0, 0);
  }

  @Test
  void theWorkerGivesItsEndpointToABoto3ThatReadsNone(Tenant tenant) throws Exception {
    String id = tenant.send(tenant.createQueue("jobs"), "{\"seconds\": 0}");

    assertThat(drainThrough("old_boto3.py", tenant).errors()).isEqualTo("finished " + id + "\n");
  }

  @Test
  void theWorkerGoesOnAfterReceivesThatRanOutOfRetries(Tenant tenant) throws Exception {
    String id = tenant.send(tenant.createQueue("jobs"), "{\"seconds\": 0}");

    var worker = drainThrough("failed_receives.py", tenant);

    worker.succeeds();
    assertThat(worker.errors()).hasLineCount(4).endsWith("finished " + id + "\n");
  }

  private static Program drainThrough(String script, Tenant tenant) throws Exception {
    var command =
        List.of(
            Program.install("boto3").resolve("bin/python"),
            DevCluster.ROOT.resolve("modules/acceptance/src/test/clients").resolve(script),
            DevCluster.ROOT.resolve("examples/worker.py"),
            "jobs",
            "--drain");
    return Program.run(tenant.awsEnvironment(), "", command);
  }
}
