package com.tidewell.tideq.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;

import ch.qos.logback.classic.Logger;
import com.tidewell.tideq.api.AccessKey;
import com.tidewell.tideq.api.Backend;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.cluster.Founder;
import com.tidewell.tideq.cluster.Network;
import com.tidewell.tideq.cluster.Node;
import com.tidewell.tideq.cluster.NodeSpec;
import com.tidewell.tideq.cluster.placement.Cells;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.cluster.placement.Weighing;
import com.tidewell.tideq.gateway.Gateway;
import com.tidewell.tideq.gateway.GatewaySettings;
import com.tidewell.tideq.gateway.encryption.Keyring;
import com.tidewell.tideq.gateway.http.TrustedProxies;
import com.tidewell.tideq.gateway.search.PayloadMatcher;
import com.tidewell.tideq.gateway.topic.Audience;
import com.tidewell.tideq.queue.support.ViewCaps;
import com.tidewell.tideq.raft.RaftSettings;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.simkit.SimDisk;
import com.tidewell.tideq.simkit.SimNetwork;
import com.tidewell.tideq.simkit.SimProcess;
import com.tidewell.tideq.simkit.Simulation;
import com.tidewell.tideq.simkit.TappedPeers;
import com.tidewell.tideq.storage.NodeStorage;
import com.tidewell.tideq.storage.StorageSettings;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.URI;
import java.net.URLEncoder;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import tools.jackson.databind.json.JsonMapper;

/** Three nodes and a gateway in simulated time, where any one shard can lose its majority. */
final class SimulatedService {
  static final String SQS = "AmazonSQS.";
  static final String SNS = "AmazonSNS.";
  static final String STS = "STS.";
  static final String IAM = "IAM.";
  static final String MONITORING = "Monitoring.";
  static final String ADMIN = "TideqAdmin.";
  static final int SHARDS = 6;

  private static final Bytes SECRET = Bytes.utf8("a secret for tests");
  static final AccessKey ADMIN_KEY = Gateway.adminKey(SECRET);

  static {
    // The server's log answers from a thread of its own, which must not touch a simulation.
    ((Logger) LoggerFactory.getLogger("audit")).setAdditive(false);
  }

  record Answer(int status, String body) {}

  final Simulation simulation;
  private final SimNetwork network;
  private final Keyring keyring = new Keyring(SECRET);
  private final List<Node> nodes = new ArrayList<>();
  private final Set<Integer> deadPorts = new HashSet<>();
  private final Gateway gateway =
      new Gateway(
          new GatewaySettings(
              SECRET, keyring, null, TrustedProxies.NONE, 64 << 20, 64 << 20, 8 << 20, 1_000),
          (_, _) -> false,
          _ -> {});
  private final Backend backend;

  SimulatedService(long seed) {
    simulation = new Simulation(seed);
    network = new SimNetwork(simulation);
    var founders =
        IntStream.rangeClosed(1, 3)
            .mapToObj(id -> new Founder(id, "peer" + id + ":1", "http://node" + id, "", ""))
            .toList();
    founders.forEach(founder -> boot(founder.id(), founders));
    simulation.runUntil(() ->
        nodes.size() == founders.size()
            && nodes.stream().allMatch(node -> node.backend(0).admin().isReady()));
    simulation.runFor(3_000);
    backend = nodes.getFirst().backend(0);
    gateway.attach(backend);
    simulation.runFor(3_000);
  }

  private void boot(int id, List<Founder> founders) {
    var process = new SimProcess(simulation);
    var disk = new SimDisk(simulation).mount(process);
    NodeStorage.format(disk, ClusterVersion.CURRENT);
    var storage = NodeStorage.open(disk, StorageSettings.tiny());
    var loops = List.<Loop>of(process.newLoop());
    var spec =
        new NodeSpec(
            id,
            SHARDS,
            Cells.UNBOUNDED,
            founders,
            List.of(),
            _ -> false,
            () -> 0,
            64 << 20,
            600_000,
            Weighing.DEFAULT,
            ViewCaps.DEFAULT,
            /* expiresMessages= */ true,
            () -> new PayloadMatcher(keyring, SECRET, (_, _, _) -> false),
            Audience::admits);
    var tap =
        new TappedPeers.Tap() {
          @Override
          public boolean letsPass(int to, Encodable message) {
            return true;
          }

          @Override
          public boolean carries(int port) {
            return !deadPorts.contains(port);
          }
        };
    Network tapped =
        greeter -> {
          var peers = network.join(id, process, greeter).peers(loops);
          return lane -> new TappedPeers(peers.apply(lane), tap);
        };
    loops
        .getFirst()
        .execute(
            () -> nodes.add(Node.start(spec, RaftSettings.defaults(), storage, loops, tapped)));
  }

  boolean gatewayLeads() {
    return nodes.getFirst().replicas().values().stream().anyMatch(Replica::isLeader);
  }

  /** Its replicas hear no more of each other. */
  void stop(int shard) {
    Groups.of(shard).forEach(group -> deadPorts.add(Ports.raft(group)));
    simulation.runFor(3_000);
  }

  <T> T ask(Function<Backend, CompletableFuture<T>> question) {
    CompletableFuture<T> answer =
        simulation.await(
            asked -> backend.loop().execute(() -> asked.accept(question.apply(backend))));
    simulation.runUntil(answer::isDone);
    return answer.join();
  }

  /** The action's name follows that of its service. */
  Answer call(AccessKey key, String action, Map<String, ?> params) {
    return callSlowly(0, key, action, params);
  }

  /** The request's last byte comes that long after the rest. */
  Answer callSlowly(long millis, AccessKey key, String action, Map<String, ?> params) {
    var channel = new EmbeddedChannel();
    var request = Unpooled.copiedBuffer(request(key, action, params), UTF_8);
    backend
        .loop()
        .execute(() -> {
          gateway.serve(channel, backend, () -> {});
          if (millis == 0) {
            channel.writeInbound(request);
            return;
          }
          channel.writeInbound(request.readBytes(request.readableBytes() - 1));
          backend.loop().schedule(millis, () -> channel.writeInbound(request));
        });
    simulation.runUntil(120_000, () -> !channel.outboundMessages().isEmpty());
    var text = new StringBuilder();
    channel.outboundMessages().forEach(piece -> text.append(((ByteBuf) piece).toString(UTF_8)));
    backend.loop().execute(channel::finishAndReleaseAll);
    return new Answer(
        Integer.parseInt(text.substring(9, 12)), text.substring(text.indexOf("\r\n\r\n") + 4));
  }

  private String request(AccessKey key, String action, Map<String, ?> params) {
    String service =
        action.startsWith(SQS) || action.startsWith(ADMIN)
            ? "sqs"
            : action
                .substring(0, action.indexOf('.'))
                .replace("Amazon", "")
                .toLowerCase(Locale.ROOT);
    boolean isJson = service.equals("sqs");
    String body = isJson ? JsonMapper.shared().writeValueAsString(params) : form(action, params);
    var head =
        SdkHttpRequest.builder()
            .method(SdkHttpMethod.POST)
            .uri(URI.create("http://node.test/"))
            .putHeader("Content-Length", Integer.toString(body.length()));
    if (isJson)
      head.putHeader("X-Amz-Target", action)
          .putHeader("Content-Type", "application/x-amz-json-1.0");
    var now = Clock.fixed(Instant.ofEpochMilli(backend.loop().wallMillis()), ZoneOffset.UTC);
    var text = new StringBuilder("POST / HTTP/1.1\r\n");
    AwsV4HttpSigner.create()
        .sign(request ->
            request
                .identity(AwsCredentialsIdentity.create(key.id(), key.secret()))
                .request(head.build())
                .payload(ContentStreamProvider.fromUtf8String(body))
                .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, service)
                .putProperty(AwsV4HttpSigner.REGION_NAME, "us-east-1")
                .putProperty(AwsV4HttpSigner.SIGNING_CLOCK, now))
        .request()
        .forEachHeader((name, values) -> text.append(name + ": " + values.getFirst() + "\r\n"));
    return text + "\r\n" + body;
  }

  private static String form(String action, Map<String, ?> params) {
    return params.entrySet().stream()
        .map(each ->
            "&" + each.getKey() + "=" + URLEncoder.encode(each.getValue().toString(), UTF_8))
        .collect(Collectors.joining("", "Action=" + action.substring(action.indexOf('.') + 1), ""));
  }
}
