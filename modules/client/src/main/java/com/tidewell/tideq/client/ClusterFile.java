package com.tidewell.tideq.client;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.json.JsonReadFeature;

/**
 * The contents of {@code cluster.json}: where a cluster's nodes are, and the keys to call them
 * with. The first tenant's three members are absent until one has been created, and the admin's two
 * may be left out of a copy that is handed to a tenant.
 *
 * @param formerAdmins the admin keys before that, newest first. A node that missed a rotation knows
 *     only one of them.
 * @param caCertificate the PEM certificate of the authority that vouches for https endpoints
 */
public record ClusterFile(
    @Nullable String accessKey,
    @Nullable String secretKey,
    @Nullable String accountId,
    @Nullable String adminKey,
    @Nullable String adminSecret,
    @Nullable List<Key> formerAdmins,
    @Nullable String caCertificate,
    List<Node> nodes) {

  private static final int FORMER_ADMINS_KEPT = 4;

  /** A key with its secret. */
  public record Key(String accessKey, String secretKey) {
    public Credentials credentials() {
      return new Credentials(accessKey, secretKey);
    }

    @Override
    public String toString() {
      return accessKey;
    }
  }

  /**
   * One node.
   *
   * @param dir its directory, if that is on this machine
   * @param pid its process, if {@code tideq dev} started it
   */
  public record Node(int id, URI endpoint, @Nullable String dir, @Nullable Long pid) {
    public Node {
      requireNonNull(endpoint, "a node needs an endpoint");
    }

    public Node withPid(@Nullable Long newPid) {
      return new Node(id, endpoint, dir, newPid);
    }
  }

  public ClusterFile {
    nodes = List.copyOf(requireNonNull(nodes, "the list of nodes is missing"));
  }

  /** A new cluster, which has no tenant yet. */
  public static ClusterFile of(Credentials admin, List<Node> nodes) {
    return new ClusterFile(
        null, null, null, admin.accessKey(), admin.secretKey(), null, null, nodes);
  }

  public static ClusterFile read(Path file) throws IOException {
    try {
      return Json.MAPPER
          .readerFor(ClusterFile.class)
          .withFeatures(
              JsonReadFeature.ALLOW_JAVA_COMMENTS,
              JsonReadFeature.ALLOW_YAML_COMMENTS,
              JsonReadFeature.ALLOW_TRAILING_COMMA)
          .readValue(Files.readAllBytes(file));
    } catch (JacksonException e) {
      int line = e.getLocation() == null ? 0 : e.getLocation().getLineNr();
      throw new IOException(
          file
              + " is not a cluster file: "
              + (line > 0 ? "line " + line + ": " : "")
              + e.getOriginalMessage(),
          e);
    }
  }

  /** Replaces {@code file} in one step, with a file that only its owner can read. */
  public void write(Path file) throws IOException {
    var ownerOnly =
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
    var folder = requireNonNull(file.toAbsolutePath().getParent());
    Path draft = Files.createTempFile(folder, "cluster", ".tmp", ownerOnly);
    String text = Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(this) + "\n";
    Files.writeString(draft, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    Folders.syncNameOf(file);
  }

  public ClusterFile withTenant(Credentials tenant, String tenantAccountId) {
    return new ClusterFile(
        tenant.accessKey(),
        tenant.secretKey(),
        tenantAccountId,
        adminKey,
        adminSecret,
        formerAdmins,
        caCertificate,
        nodes);
  }

  public ClusterFile withAdmin(Credentials admin) {
    var former = new ArrayList<>(requireNonNullElse(formerAdmins, List.<Key>of()));
    if (adminKey != null && adminSecret != null) former.addFirst(new Key(adminKey, adminSecret));
    return new ClusterFile(
        accessKey,
        secretKey,
        accountId,
        admin.accessKey(),
        admin.secretKey(),
        former.stream().limit(FORMER_ADMINS_KEPT).toList(),
        caCertificate,
        nodes);
  }

  public ClusterFile withNodes(List<Node> newNodes) {
    return new ClusterFile(
        accessKey,
        secretKey,
        accountId,
        adminKey,
        adminSecret,
        formerAdmins,
        caCertificate,
        newNodes);
  }

  /** Adds the node, or replaces the one with its ID. */
  public ClusterFile withNode(Node node) {
    return withNodes(
        Stream.concat(withoutNode(node.id()).nodes.stream(), Stream.of(node))
            .sorted(Comparator.comparingInt(Node::id))
            .toList());
  }

  public ClusterFile withoutNode(int id) {
    return withNodes(nodes.stream().filter(node -> node.id() != id).toList());
  }

  public ClusterFile withAuthority(String certificate) {
    return new ClusterFile(
        accessKey, secretKey, accountId, adminKey, adminSecret, formerAdmins, certificate, nodes);
  }

  public Trust trust() {
    return new Trust(caCertificate);
  }

  public List<URI> endpoints() {
    return nodes.stream().map(Node::endpoint).toList();
  }

  /** The first tenant's key, if the file has one. */
  public Optional<Credentials> tenant() {
    return accessKey == null || secretKey == null
        ? Optional.empty()
        : Optional.of(new Credentials(accessKey, secretKey));
  }

  /** The admin key. Throws {@link IllegalStateException} if the file has none. */
  public Credentials admin() {
    if (adminKey == null || adminSecret == null) {
      throw new IllegalStateException(
          "this command needs adminKey and adminSecret in the cluster file");
    }
    return new Credentials(adminKey, adminSecret);
  }

  /** Leaves the secrets out. */
  @Override
  public String toString() {
    return "ClusterFile" + nodes;
  }
}
