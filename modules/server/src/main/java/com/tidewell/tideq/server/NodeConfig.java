package com.tidewell.tideq.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import com.tidewell.tideq.api.Admin;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.NodeMemory;
import com.tidewell.tideq.cluster.Founder;
import com.tidewell.tideq.cluster.NodeSpec;
import com.tidewell.tideq.cluster.placement.Placement;
import com.tidewell.tideq.gateway.http.TrustedProxies;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The contents of {@code node.yaml}; docs/reference/configuration.md explains each setting.
 *
 * @param secret the cluster's permanent secret, in Base64; {@link #readFile} takes it from {@code
 *     secretFile} if that is given
 * @param cellSize 0, as in a file that has none, for a cluster without cells
 * @param diskNeverGoesBack lets a rebooted node count at once, also while a peer is away. It is off
 *     because a disk that does go back can then lose acknowledged sends. Turn it on for local disks
 *     of which no snapshot can be taken. See journal/proving-a-disk-current.md.
 * @param movedNodes nodes that are no longer where they joined
 */
public record NodeConfig(
    int id,
    @Nullable String secret,
    @Nullable String secretFile,
    @Nullable String masterKeysFile,
    int shards,
    int cellSize,
    String clientListen,
    String peerListen,
    @Nullable String publicUrl,
    boolean tlsOnLoopback,
    boolean behindTlsProxy,
    @Nullable List<String> trustedProxies,
    @Nullable String certificateFile,
    @Nullable String keyFile,
    @Nullable String authorityFile,
    @Nullable String nodeCertificateFile,
    @Nullable String nodeKeyFile,
    @Nullable Integer memoryMb,
    @Nullable Integer threads,
    @Nullable Long maxDiskMb,
    boolean bufferedWrites,
    @Nullable Boolean diskNeverGoesBack,
    @Nullable Integer replaceAfterSeconds,
    @Nullable Integer warmUpSeconds,
    List<Member> founders,
    @Nullable List<Member> movedNodes) {

  private static final int SECRET_BYTES = 32;
  static final String SECRET_FORM = "[A-Za-z0-9+/]{43}=";
  static final int MIN_MEMORY_MB = 256;
  private static final int DEFAULT_MEMORY_MB = 4096;

  /**
   * What a whole warm-up takes on one core. It ends sooner if it is done, or the node is needed.
   */
  private static final int DEFAULT_WARM_UP_SECONDS = 80;

  private static final int MAX_DEFAULT_THREADS = 8;

  /** A node's report on all its replicas must fit in one message. */
  private static final double LOOPS_PER_CORE = 0.8;

  /** bin/tideq sizes a small node's heap from the same two figures. */
  private static final long MIN_BYTES_PER_LOOP = 128 << 20;

  /** One of the nodes that the cluster was created with, or one that has moved. */
  public record Member(
      int id, String peer, String endpoint, @Nullable String zone, @Nullable String machine) {
    public Member {
      UserException.require(
          id > 0 && endpoint != null,
          "each founder and moved node needs an id, a peer and an endpoint");
      var _ = address("peer", peer);
    }

    public Founder toFounder() {
      return new Founder(
          id,
          peer,
          endpoint,
          Objects.requireNonNullElse(zone, ""),
          Objects.requireNonNullElse(machine, ""));
    }
  }

  public NodeConfig {
    UserException.require(id > 0, "id must be given, and be 1 or more");
    UserException.require(shards > 0, "shards must be given, and be 1 or more");
    UserException.require(
        shards <= Admin.MAX_SHARDS, "shards must be " + Admin.MAX_SHARDS + " or fewer");
    requireCellSize(cellSize);
    UserException.require(founders != null && !founders.isEmpty(), "founders must be given");
    UserException.require(
        secret == null || secretFile == null, "give secret or secretFile, not both");
    UserException.require(
        secretFile != null || (secret != null && secret.matches(SECRET_FORM)),
        "secret must be the one that 'tideq init' wrote, or secretFile name a file that holds it");
    UserException.require(
        memoryMb == null || memoryMb >= MIN_MEMORY_MB,
        "memoryMb must be " + MIN_MEMORY_MB + " or more");
    UserException.require(
        threads == null || (threads > 0 && threads <= 256), "threads must be from 1 to 256");
    UserException.require(maxDiskMb == null || maxDiskMb > 0, "maxDiskMb must be 1 or more");
    UserException.require(
        replaceAfterSeconds == null || replaceAfterSeconds > 0,
        "replaceAfterSeconds must be 1 or more");
    UserException.require(
        warmUpSeconds == null || warmUpSeconds >= 0, "warmUpSeconds must be 0 or more");
    UserException.require(
        (certificateFile == null) == (keyFile == null),
        "certificateFile and keyFile must be given together");
    UserException.require(
        certificateFile == null || !behindTlsProxy,
        "certificateFile would go unused, since behindTlsProxy turns TLS off for clients");
    UserException.require(
        publicUrl != null || !behindTlsProxy,
        "behindTlsProxy needs publicUrl, the proxy's address, for queue URLs");
    UserException.require(
        publicUrl == null || isHttpUrl(publicUrl),
        "publicUrl must be like https://queues.example.com, not '" + publicUrl + "'");
    var _ = address("clientListen", clientListen);
    var _ = address("peerListen", peerListen);
    var _ = proxiesIn(trustedProxies);
  }

  TrustedProxies proxies() {
    return proxiesIn(trustedProxies);
  }

  private static TrustedProxies proxiesIn(@Nullable List<String> ranges) {
    try {
      return ranges == null ? TrustedProxies.NONE : new TrustedProxies(ranges);
    } catch (IllegalArgumentException e) {
      throw new UserException(
          "trustedProxies must be addresses or ranges, like [10.0.0.5, 10.0.1.0/24], not " + ranges,
          e);
    }
  }

  List<Founder> founding() {
    return founders.stream().map(Member::toFounder).toList();
  }

  List<Founder> moved() {
    return movedNodes == null ? List.of() : movedNodes.stream().map(Member::toFounder).toList();
  }

  public static void requireCellSize(int cellSize) {
    UserException.require(
        cellSize >= 0 && cellSize % Placement.REPLICAS == 0,
        "cellSize must be a multiple of 3, or 0 for no cells, not " + cellSize);
  }

  public static Path file(Path nodeDir) {
    return nodeDir.resolve("node.yaml");
  }

  public static Path dataDir(Path nodeDir) {
    return nodeDir.resolve("data");
  }

  public static NodeConfig read(Path nodeDir) throws IOException {
    return readFile(existingFile(nodeDir));
  }

  public static Path existingFile(Path nodeDir) {
    UserException.require(
        Files.exists(file(nodeDir)),
        nodeDir + " has no node.yaml. Create a cluster with 'tideq init' or 'tideq dev'.");
    return file(nodeDir);
  }

  /** The result holds the secret itself, and no path in it depends on where the file was. */
  public static NodeConfig readFile(Path file) throws IOException {
    return YamlFiles.read(file, NodeConfig.class).resolvedBeside(file.toAbsolutePath());
  }

  private NodeConfig resolvedBeside(Path file) throws IOException {
    return new NodeConfig(
        id,
        secretFile == null ? secret : secretIn(file.resolveSibling(secretFile)),
        /* secretFile= */ null,
        beside(file, Objects.requireNonNullElse(masterKeysFile, MasterKeyFile.NAME)),
        shards,
        cellSize,
        clientListen,
        peerListen,
        publicUrl,
        tlsOnLoopback,
        behindTlsProxy,
        trustedProxies,
        certificateFile == null ? null : beside(file, certificateFile),
        keyFile == null ? null : beside(file, keyFile),
        beside(file, Objects.requireNonNullElse(authorityFile, NodeTls.AUTHORITY)),
        beside(file, Objects.requireNonNullElse(nodeCertificateFile, NodeTls.CERTIFICATE)),
        beside(file, Objects.requireNonNullElse(nodeKeyFile, NodeTls.KEY)),
        memoryMb,
        threads,
        maxDiskMb,
        bufferedWrites,
        diskNeverGoesBack,
        replaceAfterSeconds,
        warmUpSeconds,
        founders,
        movedNodes);
  }

  private static String beside(Path file, String path) {
    return file.resolveSibling(path).toString();
  }

  private static String secretIn(Path file) throws IOException {
    var text = new String(Files.readAllBytes(file), UTF_8).replace("\uFEFF", "").strip();
    UserException.require(
        text.matches(SECRET_FORM),
        "secretFile " + file + " must hold the secret that 'tideq init' wrote, and nothing else");
    return text;
  }

  /** The only node of a new cluster with one shard, on loopback ports that the system picks. */
  static NodeConfig solitary(int memoryMb, long maxDiskMb) {
    var anyPort = "127.0.0.1:0";
    return new NodeConfig(
        /* id= */ 1,
        newSecret(),
        /* secretFile= */ null,
        /* masterKeysFile= */ null,
        /* shards= */ 1,
        /* cellSize= */ 0,
        anyPort,
        anyPort,
        /* publicUrl= */ null,
        /* tlsOnLoopback= */ false,
        /* behindTlsProxy= */ false,
        /* trustedProxies= */ null,
        /* certificateFile= */ null,
        /* keyFile= */ null,
        /* authorityFile= */ null,
        /* nodeCertificateFile= */ null,
        /* nodeKeyFile= */ null,
        memoryMb,
        /* threads= */ 1,
        maxDiskMb,
        /* bufferedWrites= */ true,
        /* diskNeverGoesBack= */ true,
        /* replaceAfterSeconds= */ null,
        /* warmUpSeconds= */ 0,
        List.of(new Member(1, anyPort, "http://" + anyPort, null, null)),
        /* movedNodes= */ null);
  }

  public static String newSecret() {
    var secret = new byte[SECRET_BYTES];
    new SecureRandom().nextBytes(secret);
    return Base64.getEncoder().encodeToString(secret);
  }

  /** Parses the {@code host:port} that the setting holds. */
  public static HostAndPort address(String setting, @Nullable String value) {
    try {
      var address = HostAndPort.fromString(Objects.requireNonNullElse(value, ""));
      if (address.hasPort() && !address.getHost().isEmpty()) return address;
    } catch (IllegalArgumentException _) {
      // Refused below, in our own words.
    }
    throw new UserException(
        setting + " must be host:port, such as 127.0.0.1:9324, not '" + value + "'");
  }

  public Bytes secretBytes() {
    return Bytes.wrap(Base64.getDecoder().decode(Objects.requireNonNull(secret)));
  }

  /** No setting gives plain text beyond loopback, but the one that says a proxy stands in front. */
  public boolean usesClientTls() {
    return !behindTlsProxy && (certificateFile != null || needsTls(clientListen));
  }

  boolean usesPeerTls() {
    return needsTls(peerListen);
  }

  /** Whether a host is this machine's loopback interface, whatever a name server may say. */
  public static boolean isLoopback(String host) {
    return host.equals("localhost")
        || (InetAddresses.isInetAddress(host) && InetAddresses.forString(host).isLoopbackAddress());
  }

  private boolean needsTls(String listenAddress) {
    return tlsOnLoopback || !isLoopback(HostAndPort.fromString(listenAddress).getHost());
  }

  private static boolean isHttpUrl(String text) {
    try {
      return text.matches("https?://[^?#]+") && new URI(text).getHost() != null;
    } catch (URISyntaxException _) {
      return false;
    }
  }

  long replaceAfterMillis() {
    return replaceAfterSeconds == null
        ? NodeSpec.DEFAULT_REPLACE_AFTER_MILLIS
        : replaceAfterSeconds * 1000L;
  }

  /** A cluster on one machine's loopback is for trying things, and starts at once unless told. */
  public boolean warmsUpAtFirstRun() {
    return warmUpSeconds != null
        ? warmUpSeconds > 0
        : !isLoopback(HostAndPort.fromString(peerListen).getHost());
  }

  /**
   * Until how long after the start of the process a rehearsal may last that began then. Only an
   * operator's limit counts the time before: a node with much to load needs its rehearsal no less.
   */
  public long warmUpEndMillis(long beganMillis) {
    if (warmUpSeconds != null) return 1000L * warmUpSeconds;
    return beganMillis + 1000L * DEFAULT_WARM_UP_SECONDS;
  }

  /** Without the setting it is the launcher's choice, which follows a container's limit. */
  public int totalMemoryMb() {
    return memoryMb != null ? memoryMb : Integer.getInteger("tideq.memoryMb", DEFAULT_MEMORY_MB);
  }

  /** What caches and buffers are sized from. Half of the smallest node is the JVM and its code. */
  long memoryBytes() {
    return NodeMemory.ofProcess((long) totalMemoryMb() << 20).bytes();
  }

  /**
   * Leaves some of this node's share of the cores to the log writer, checkpoints and the collector.
   */
  int loopCount() {
    if (threads != null) return threads;
    var machine =
        founders.stream().filter(member -> member.id == id).findAny().map(Member::machine);
    long sharers =
        founders.stream()
            .filter(member -> machine.isPresent() && machine.get().equals(member.machine))
            .count();
    long wanted =
        Math.round(
            LOOPS_PER_CORE * Runtime.getRuntime().availableProcessors() / Math.max(1, sharers));
    return Math.clamp(Math.min(wanted, memoryBytes() / MIN_BYTES_PER_LOOP), 1, MAX_DEFAULT_THREADS);
  }

  /** Leaves the secret out. */
  @Override
  public String toString() {
    return "node " + id;
  }
}
