package com.tidewell.tideq.peers;

import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.BlockingClient;
import com.tidewell.tideq.client.ClusterFile;
import com.tidewell.tideq.client.Credentials;
import java.io.IOException;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** Tideq: the SQS driver under a tenant of its own, and the admin API to find a leader. */
final class TideqPeer implements Peer {
  private static final String TENANT = "peers";

  private final ClusterFile cluster;
  private final SqsPeer sqs;

  TideqPeer(Options options, Messages messages) throws IOException {
    cluster = ClusterFile.read(options.clusterFile);
    JsonNode key = admin(cluster, "CreateTenant", Map.of("name", TENANT));
    var tenant =
        new Credentials(key.required("accessKey").asString(), key.required("secretKey").asString());
    sqs = new SqsPeer(options, messages, cluster.endpoints(), tenant);
  }

  @Override
  public void open() {
    sqs.open();
  }

  @Override
  public void send(int firstId, int queue) {
    sqs.send(firstId, queue);
  }

  @Override
  public int hottestLeader() {
    int shard =
        admin(cluster, "QueueInfo", Map.of("tenant", TENANT, "name", SqsPeer.name(0)))
            .requiredAt("/shards/0")
            .asInt();
    int leader =
        admin(cluster, "Status", Map.of())
            .required("shards")
            .valueStream()
            .filter(status -> status.required("shard").asInt() == shard)
            .findFirst()
            .orElseThrow()
            .requiredAt("/stream/leader")
            .asInt();
    return cluster.nodes().stream().map(ClusterFile.Node::id).toList().indexOf(leader);
  }

  private static JsonNode admin(ClusterFile cluster, String action, Object request) {
    try (var client = new BlockingClient(cluster.endpoints())) {
      return client.call(cluster.admin(), Actions.admin(action), request);
    }
  }
}
