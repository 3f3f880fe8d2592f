package com.tidewell.tideq.harness.scenario;

import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.BlockingClient;
import com.tidewell.tideq.client.Call;
import com.tidewell.tideq.client.Client;
import com.tidewell.tideq.client.ClusterFile;
import com.tidewell.tideq.client.Credentials;
import com.tidewell.tideq.client.Outcome;
import com.tidewell.tideq.client.RawRequest;
import com.tidewell.tideq.harness.load.Recording;
import com.tidewell.tideq.harness.load.TestQueue;
import com.tidewell.tideq.harness.rig.NodeProcess;
import com.tidewell.tideq.harness.support.Wait;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.json.JsonMapper;

/** One tenant asks for more than the nodes have, while another's recorded jobs must go on. */
final class HostileClients implements Closeable {
  private static final int OPEN_FILES = 1_024;
  private static final int PIPELINED_CALLS = 8;

  private final Run run;
  private final List<URI> endpoints;
  private final List<Socket> sockets = new ArrayList<>();

  private HostileClients(Run run) throws IOException {
    this.run = run;
    endpoints = ClusterFile.read(run.cluster().clusterFile()).endpoints();
  }

  static void run(Run run) throws IOException {
    Recording recording = run.start(run.spec(3, 1).with("memoryMb", 256).with("threads", 2));
    run.cluster().nodes().forEach(node -> node.limitOpenFiles(OPEN_FILES));
    run.crashAll();
    try (var hostile = new HostileClients(run)) {
      List<Call> calls = hostile.storeLargeMessages(recording.admin().createTenant().key());
      List<TestQueue> queues = recording.queues().create("neighbour-", 4);
      recording
          .traffic()
          .start(20, queues, (queue, node) -> recording.jobs().cycle(queue, node, 1, 4096));
      long since = run.report().nowNanos();
      hostile.askAllAtOnce(calls, run.size(40, 400));
      hostile.askAndNeverRead(calls, run.size(30, 100));
      hostile.connectAndSayNothing();
      // Long enough for a checkpoint, which needs new files.
      Wait.seconds(run.size(6, 60));
      for (NodeProcess node : run.cluster().nodes()) {
        recording.wasHealthy(queues, node.id(), since);
        run.report().say("node %d takes %d MB", node.id(), node.residentMb());
      }
    }
  }

  @Override
  public void close() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  /** Returns a receive of messages that compress well, and a read of one that does not. */
  private List<Call> storeLargeMessages(Credentials key) {
    byte[] noise = new byte[3 << 18];
    run.random().nextBytes(noise);
    try (var client = new BlockingClient(endpoints)) {
      for (String name : List.of("documents", "photos")) {
        var _ = client.call(key, Actions.sqs("CreateQueue"), Map.of("QueueName", name));
      }
      for (int i = 0; i < 20; i++) {
        var _ = send(client, key, "documents", "\"".repeat(1 << 20));
      }
      String id = send(client, key, "photos", Base64.getEncoder().encodeToString(noise));
      return List.of(
          call(
              key,
              "ReceiveMessage",
              Map.of("QueueUrl", "documents", "MaxNumberOfMessages", 10, "VisibilityTimeout", 0)),
          call(key, "GetMessage", Map.of("QueueUrl", "photos", "MessageId", id)));
    }
  }

  private void askAllAtOnce(List<Call> calls, int perNode) {
    try (var client = new Client(2)) {
      List<CompletableFuture<Integer>> statuses = new ArrayList<>();
      for (URI endpoint : endpoints) {
        for (int i = 0; i < perNode; i++) {
          statuses.add(
              client
                  .connection(endpoint)
                  .call(calls.get(i % calls.size()))
                  .thenApply(
                      outcome -> outcome instanceof Outcome.Answered answer ? answer.status() : 0));
        }
      }
      List<Integer> all = statuses.stream().map(CompletableFuture::join).toList();
      long served = all.stream().filter(status -> status == 200).count();
      run.report().say("%d of %d calls for large answers were served", served, all.size());
      run.report()
          .expect(
              served > 0 && all.stream().allMatch(status -> status == 200 || status == 503),
              "calls for large answers were neither served nor refused: " + all);
    }
  }

  /** Several calls on each connection, since the kernel takes the first few answers. */
  private void askAndNeverRead(List<Call> calls, int perNode) throws IOException {
    run.report().say("%d clients of each node stop reading", perNode);
    for (URI endpoint : endpoints) {
      for (int i = 0; i < perNode; i++) {
        Socket socket = connect(endpoint.getPort());
        for (int sent = 0; sent < PIPELINED_CALLS; sent++) {
          socket.getOutputStream().write(RawRequest.of(calls.get(i % calls.size()), endpoint));
        }
      }
    }
  }

  private void connectAndSayNothing() throws IOException {
    run.report().say("each port gets more connections than its node may have open files");
    for (NodeProcess node : run.cluster().nodes()) {
      for (int i = 0; i <= OPEN_FILES; i++) {
        var _ = connect(endpoints.get(node.id() - 1).getPort());
        var _ = connect(run.cluster().peerPort(node));
      }
    }
  }

  private Socket connect(int port) throws IOException {
    var socket = new Socket();
    sockets.add(socket);
    socket.setReceiveBufferSize(4096);
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    return socket;
  }

  private static String send(BlockingClient client, Credentials key, String queue, String body) {
    var request = Map.of("QueueUrl", queue, "MessageBody", body);
    return client.call(key, Actions.sqs("SendMessage"), request).path("MessageId").asString();
  }

  private static Call call(Credentials key, String action, Map<String, ?> request) {
    return new Call(key, Actions.sqs(action), JsonMapper.shared().writeValueAsBytes(request));
  }
}
