package com.tidewell.tideq.server.cli;

import com.google.common.net.HostAndPort;
import com.tidewell.tideq.client.Endpoints;
import com.tidewell.tideq.server.NodeTls;
import com.tidewell.tideq.server.UserException;
import com.tidewell.tideq.server.YamlFiles;
import com.tidewell.tideq.transport.tls.Authority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Command(name = "certificates", description = "Replace the certificates of the cluster's nodes.")
final class CertificatesCommand extends Subcommand {
  @Command(
      description = "Make a new authority and certificates. No node changes until you copy them.")
  void issue(
      @Option(
              names = "--dir",
              required = true,
              paramLabel = "DIR",
              description = "A new directory.")
          Path dir,
      @Mixin Output output)
      throws IOException {
    UserException.require(!Files.exists(dir), dir + " exists already. Choose another --dir.");
    var old = Founding.readBeside(tideq().clusterFile());
    old.requireOf(tideq());
    var founding = old.withAuthority(Authority.create().identity());
    String authority = founding.authority().certificate();
    var written = JsonMapper.shared().createObjectNode().put("dir", dir.toString());
    for (var node : tideq().admin("ListNodes", Map.of()).path("nodes")) {
      int id = node.path("id").asInt();
      NodeTls.create(dir.resolve("node" + id), authority, founding.certify(id, hostsOf(node)));
      written.withArray("nodes").add(id);
    }
    YamlFiles.create(dir.resolve("founding.yaml"), founding);
    Files.writeString(dir.resolve("ca.pem"), authority);
    Files.writeString(dir.resolve("both.pem"), old.authority().certificate() + authority);
    tideq()
        .update(cluster ->
            cluster.withAuthority(
                Objects.requireNonNullElse(cluster.caCertificate(), "") + "\n" + authority));
    output.print(written, _ -> whatNext(dir));
  }

  @Command(
      description =
          "Make one node's certificate again, for its present hosts. The authority stays.")
  void renew(
      @Parameters(paramLabel = "ID") int id,
      @Option(
              names = "--dir",
              required = true,
              paramLabel = "DIR",
              description = "A new directory.")
          Path dir,
      @Mixin Output output)
      throws IOException {
    UserException.require(!Files.exists(dir), dir + " exists already. Choose another --dir.");
    var founding = Founding.readBeside(tideq().clusterFile());
    founding.requireOf(tideq());
    var node =
        tideq()
            .admin("ListNodes", Map.of())
            .path("nodes")
            .valueStream()
            .filter(each -> each.path("id").asInt() == id)
            .findAny()
            .orElseThrow(() -> new UserException("there is no node " + id + "."));
    NodeTls.create(dir, founding.authority().certificate(), founding.certify(id, hostsOf(node)));
    output.print(
        JsonMapper.shared().createObjectNode().put("dir", dir.toString()),
        _ ->
            "Copy node.pem and node-key.pem from %s/tls to tls/ of node %d. It needs no restart."
                .formatted(dir, id));
  }

  /** Peers may reach it through a proxy, and the cluster file may have another name for it. */
  private List<String> hostsOf(JsonNode node) {
    var addresses = new ArrayList<String>();
    addresses.add(node.path("peer").asString());
    addresses.add(Endpoints.parse(node.path("endpoint").asString()).getAuthority());
    for (var filed : tideq().cluster().nodes()) {
      if (filed.id() == node.path("id").asInt()) addresses.add(filed.endpoint().getAuthority());
    }
    return addresses.stream().map(address -> HostAndPort.fromString(address).getHost()).toList();
  }

  private static String whatNext(Path dir) {
    return """
    Wrote a new authority, and a certificate for each node, to %1$s. The cluster file now trusts both authorities.
    Finish each step on every node before the next:
      1. Copy %1$s/both.pem to tls/ca.pem and restart, one node at a time. Have clients trust it too.
      2. Copy node.pem and node-key.pem from %1$s/nodeN/tls to tls/.
      3. Copy %1$s/ca.pem to tls/ca.pem and restart, one node at a time.
    Then replace founding.yaml and ca.pem beside the cluster file, and its caCertificate.\
    """
        .formatted(dir);
  }
}
