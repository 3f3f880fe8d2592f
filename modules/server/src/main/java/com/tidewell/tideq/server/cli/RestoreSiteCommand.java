package com.tidewell.tideq.server.cli;

import com.tidewell.tideq.backup.archive.Errands;
import com.tidewell.tideq.backup.archive.Shelf;
import com.tidewell.tideq.backup.restore.Cut;
import com.tidewell.tideq.client.ClusterFile;
import com.tidewell.tideq.server.BackupRuntime;
import com.tidewell.tideq.server.MasterKeyFile;
import com.tidewell.tideq.server.NodeConfig;
import com.tidewell.tideq.server.PrivateFiles;
import com.tidewell.tideq.server.UserException;
import com.tidewell.tideq.server.YamlFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;

@Command(
    name = "restore",
    description = {
      "Make a new site from a backup, and stop the old one for good. Run it again to resume.",
      "See docs/operations/site-is-gone.md."
    })
final class RestoreSiteCommand implements Callable<Integer> {
  /** Names the cut that a directory is filled from, so that a second run takes the same. */
  private static final String NOTE = "restored-from";

  private static final int NODES_AT_ONCE = 3;

  @Option(
      names = "--from",
      required = true,
      paramLabel = "PLACE",
      description = "s3://BUCKET/PREFIX, or a directory.")
  private String from = "";

  @Mixin private StoreOptions store = new StoreOptions();

  @Option(
      names = "--founding",
      required = true,
      paramLabel = "FILE",
      description =
          "The old founding.yaml. Its cluster.json and master-keys are taken from beside it.")
  private Path foundingFile = Path.of("");

  @Option(
      names = "--hosts",
      required = true,
      paramLabel = "FILE",
      description =
          "The new addresses, as for 'tideq init': one for each node, in the order of their IDs.")
  private Path hostsFile = Path.of("");

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "Where the new cluster's files go.")
  private Path dir = Path.of("");

  @Option(
      names = "--at",
      paramLabel = "TIME",
      description = "The newest cut up to that time (default: the newest).")
  private @Nullable String at;

  @Option(
      names = "--node",
      split = ",",
      paramLabel = "ID",
      description = "Only these nodes, so that each host can fetch its own. It needs --at.")
  private @Nullable List<Integer> only;

  @Option(
      names = "--rehearse",
      description =
          "Leave the old site serving. Keep workers away from the new one, which has its cut's keys.")
  private boolean rehearses;

  @Option(
      names = "--old-keys",
      description =
          "With --at: take that cut's keys and roles, though later cuts show them revoked.")
  private boolean takesOldKeys;

  @Mixin private Output output = new Output();

  @Override
  public Integer call() throws IOException {
    UserException.require(
        only == null || at != null,
        "--node needs --at, so that every host takes the same cut. See 'tideq backup list'.");
    UserException.require(
        !Files.exists(dir.resolve("cluster.json")) || Files.exists(dir.resolve(NOTE)),
        dir + " already holds a cluster. Choose another --dir.");
    var old = YamlFiles.read(foundingFile, Founding.class);
    var hosts = YamlFiles.read(hostsFile, Hosts.class);
    try (var opened = BackupSource.Opened.at(store.placeAt(from), old.envelope())) {
      var shelf = opened.shelf();
      // Whatever can be refused is refused before the old site is stopped.
      var cut = read(choose(shelf));
      var _ = plan(old, cut, hosts);
      if (!rehearses) {
        output.note(
            shelf.seal(cut.archive())
                ? "Sealed the backup. Nodes of the old site stop when they see that."
                : "Warning: this cut is from before an earlier restore. The site which that made is NOT stopped: stop its nodes yourself.");
        cut = read(choose(shelf));
        if (!takesOldKeys) cut = cut.withAccessOf(shelf.cutAt(cut.archive().sealedMillis()));
      }
      var site = plan(old, cut, hosts);
      String time = BackupSource.timeOf(cut.manifest().timeMillis());
      if (!Files.exists(dir.resolve(NOTE)))
        PrivateFiles.create(dir.resolve(NOTE), time + "\n" + keysChoice() + "\n");
      long lostBodies = restoreNodes(cut, site);
      writeOperatorsFiles(site);
      if (lostBodies > 0)
        output.note("Warning: the old site had lost some bodies already. See 'tideq status'.");
      if (!cut.catalog().tables().masterKeys.sorted().isEmpty() && !Files.exists(masterKeys()))
        output.note(
            "Warning: %s does not exist. Give every node its master-keys.".formatted(masterKeys()));
      var answer = JsonMapper.shared().createObjectNode().put("time", time);
      nodesOf(site).forEach(answer.putArray("nodes")::add);
      output.print(answer, _ -> nextSteps(site, time));
    }
    return 0;
  }

  private Shelf.Entry choose(Shelf shelf) throws IOException {
    if (!Files.exists(dir.resolve(NOTE))) return shelf.cutAt(BackupSource.millisOf(at));
    var note = Files.readAllLines(dir.resolve(NOTE));
    String begun = note.getFirst();
    UserException.require(
        note.getLast().equals(keysChoice()),
        "%s was begun %s. Run it in the same way, or choose another --dir."
            .formatted(dir, note.getLast()));
    var cut = shelf.cutAt(BackupSource.millisOf(at == null ? begun : at));
    UserException.require(
        BackupSource.timeOf(cut.timeMillis()).equals(begun),
        "%s was begun from the cut of %s. For another cut, choose another --dir."
            .formatted(dir, begun));
    return cut;
  }

  private String keysChoice() {
    return (takesOldKeys || rehearses ? "with" : "without") + " --old-keys or --rehearse";
  }

  private static Cut read(Shelf.Entry entry) throws IOException {
    return Cut.read(entry.archive(), entry.timeMillis());
  }

  private NewSite plan(Founding old, Cut cut, Hosts hosts) {
    var site = NewSite.of(old, cut.catalog().tables().members.sorted().values(), hosts);
    for (int node : nodesOf(site)) {
      var _ = site.config(node);
    }
    return site;
  }

  private List<Integer> nodesOf(NewSite site) {
    return only != null ? only.stream().distinct().toList() : List.copyOf(site.hosts().keySet());
  }

  private long restoreNodes(Cut cut, NewSite site) {
    var nodes =
        nodesOf(site).stream()
            .filter(node -> !Files.exists(NodeConfig.file(nodeDir(node))))
            .toList();
    long totalBytes = nodes.stream().mapToLong(cut::bytesFor).sum();
    var doneBytes = new ConcurrentHashMap<Integer, Long>();
    BiConsumer<Integer, Long> progress =
        (node, bytes) -> {
          doneBytes.put(node, bytes);
          long sum = doneBytes.values().stream().mapToLong(Long::longValue).sum();
          output.progress(
              "Restored %s of %s".formatted(Terminal.bytes(sum), Terminal.bytes(totalBytes)));
        };
    return nodes.stream()
        .gather(
            Gatherers.mapConcurrent(
                NODES_AT_ONCE,
                node -> restoreNode(cut, site, node, bytes -> progress.accept(node, bytes))))
        .mapToLong(Long::longValue)
        .sum();
  }

  private long restoreNode(Cut cut, NewSite site, int node, LongConsumer progress) {
    var nodeDir = nodeDir(node);
    var founding = site.founding();
    try {
      long lostBodies = BackupRuntime.restore(cut, nodeDir, site.config(node), progress);
      if (Files.exists(masterKeys()))
        new MasterKeyFile(nodeDir.resolve(MasterKeyFile.NAME))
            .addAllOf(new MasterKeyFile(masterKeys()));
      var identity = founding.certify(node, List.of(site.host(node).host()));
      BackupRuntime.finish(
          nodeDir, site.config(node), founding.authority().certificate(), identity);
      return lostBodies;
    } catch (IOException e) {
      throw new UncheckedIOException(
          Errands.explain(e)
              + ". Run this again to resume. If an object is bad, 'tideq backup verify' names them all, and --at with a new --dir takes an earlier cut.",
          e);
    }
  }

  /** The cluster file comes last, so it marks success. */
  private void writeOperatorsFiles(NewSite site) throws IOException {
    var clusterFile = dir.resolve("cluster.json");
    if (Files.exists(clusterFile)) return;
    var founding = site.founding();
    Files.deleteIfExists(Founding.fileBeside(clusterFile));
    YamlFiles.create(Founding.fileBeside(clusterFile), founding);
    if (Files.exists(masterKeys()))
      new MasterKeyFile(dir.resolve(MasterKeyFile.NAME)).addAllOf(new MasterKeyFile(masterKeys()));
    var authority = founding.authority().certificate();
    Files.writeString(dir.resolve("ca.pem"), authority);
    var nodes =
        site.members().stream()
            .map(each ->
                new ClusterFile.Node(
                    each.id(), URI.create(each.endpoint()), nodeDir(each.id()).toString(), null))
            .toList();
    var oldFile = foundingFile.resolveSibling("cluster.json");
    var keys =
        Files.exists(oldFile) ? ClusterFile.read(oldFile) : ClusterFile.of(founding.admin(), nodes);
    keys.withNodes(nodes).withAuthority(authority).write(clusterFile);
  }

  private String nextSteps(NewSite site, String time) {
    var text =
        new StringBuilder(
            "Restored the cut of " + time + ". Put each directory on its host, and run there:\n");
    for (int node : nodesOf(site))
      text.append(
          "  tideq node --dir %s    # on %s\n".formatted(nodeDir(node), site.host(node).host()));
    return text + "The new site is not backed up until you run 'tideq backup start' on it.";
  }

  private Path masterKeys() {
    return foundingFile.resolveSibling(MasterKeyFile.NAME);
  }

  private Path nodeDir(int id) {
    return dir.toAbsolutePath().normalize().resolve("node" + id);
  }
}
