package com.tidewell.tideq.harness.load;

import com.google.common.util.concurrent.Uninterruptibles;
import com.tidewell.tideq.client.ClusterFile;
import com.tidewell.tideq.client.Credentials;
import com.tidewell.tideq.harness.history.Event;
import com.tidewell.tideq.harness.history.HistoryWriter;
import com.tidewell.tideq.harness.support.Report;
import com.tidewell.tideq.harness.support.Wait;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;
import tools.jackson.databind.json.JsonMapper;

/**
 * A process of clients that each send one message, and at a signal all resend it with no back-off.
 * It prints each stage that it reaches, and reads its plan and the signals as lines of input.
 */
public final class StormClients {
  public static final String CONNECTED = "connected";
  public static final String SOME_ANSWERED = "had some answers";
  public static final String RESENT = "resent";

  private static final int REDIALS_WITHIN_MILLIS = 2000;

  /** A {@link TestQueue}, in a form that JSON can carry. */
  public record Target(int id, String url, String accessKey, String secretKey) {
    public static Target of(TestQueue queue) {
      Credentials key = queue.tenant().key();
      return new Target(queue.id(), queue.url(), key.accessKey(), key.secretKey());
    }

    TestQueue queue() {
      var tenant = new Admin.Tenant("", "", new Credentials(accessKey, secretKey));
      return new TestQueue(Event.Queue.standard(id, url), tenant, url);
    }
  }

  public record Plan(
      String clusterFile,
      String historyFile,
      long originNanos,
      Target target,
      long firstKey,
      int clients,
      boolean redials) {}

  private final CountDownLatch go = new CountDownLatch(1);
  private final CountDownLatch resend = new CountDownLatch(1);
  private final CountDownLatch someAnswered;
  private final Plan plan;
  private final TestQueue queue;
  private final Report report;
  private final Wire wire;
  private final RecordedClient client;

  private StormClients(Plan plan, Report report, Wire wire, HistoryWriter history) {
    this.plan = plan;
    this.report = report;
    this.wire = wire;
    queue = plan.target().queue();
    client = new RecordedClient(wire, history, report);
    someAnswered = new CountDownLatch(plan.clients() / 10);
  }

  public static void main(String[] args) throws IOException {
    Plan plan = JsonMapper.shared().readValue(IO.readln(), Plan.class);
    var report = new Report(IO::println, plan.originNanos());
    try (var wire = new Wire(ClusterFile.read(Path.of(plan.clusterFile())));
        var history = new HistoryWriter(Path.of(plan.historyFile()))) {
      new StormClients(plan, report, wire, history).storm();
    }
    if (report.failures().isEmpty()) {
      IO.println(RESENT);
    }
  }

  private void storm() {
    var traffic = new Traffic(wire.nodes(), report);
    int perNode = Math.ceilDiv(plan.clients(), wire.nodes().size());
    wire.nodes().forEach(node -> wire.connect(node, perNode, queue.tenant().key()));
    LongStream.range(plan.firstKey(), plan.firstKey() + plan.clients())
        .forEach(key -> traffic.execute(() -> beOneClient(key)));
    IO.println(CONNECTED);
    IO.readln();
    go.countDown();
    Uninterruptibles.awaitUninterruptibly(someAnswered);
    IO.println(SOME_ANSWERED);
    IO.readln();
    if (plan.redials()) wire.dialForEachCall();
    resend.countDown();
    traffic.stop();
  }

  private void beOneClient(long key) {
    var message = List.of(new Outgoing(key, 4096, true, 0));
    int home = (int) (key % wire.nodes().size());
    Uninterruptibles.awaitUninterruptibly(go);
    client.send(queue, wire.nodes().get(home), message);
    someAnswered.countDown();
    Uninterruptibles.awaitUninterruptibly(resend);
    if (plan.redials()) Wait.millis(ThreadLocalRandom.current().nextInt(REDIALS_WITHIN_MILLIS));
    long start = report.nowNanos();
    for (int node = wire.nodes().get(home);
        !client.send(queue, node, message);
        node = wire.anyNode()) {
      if (report.nowNanos() - start > Wait.PATIENCE.toNanos()) {
        throw Wait.gaveUp("a resend to be acknowledged");
      }
    }
  }
}
