package com.tidewell.tideq.server.cli;

import com.google.common.collect.Iterables;
import com.tidewell.tideq.backup.archive.BadObjectException;
import com.tidewell.tideq.backup.archive.Errands;
import com.tidewell.tideq.backup.archive.Run;
import com.tidewell.tideq.backup.archive.Shelf;
import com.tidewell.tideq.backup.archive.Trail;
import com.tidewell.tideq.backup.restore.Cut;
import com.tidewell.tideq.backup.restore.Findings;
import com.tidewell.tideq.client.ClusterFile;
import com.tidewell.tideq.client.Trust;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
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
  /** Shows a second run that the seal may be its own. */
  private static final String SEALING = "sealing";

  private static final int NODES_AT_ONCE = 3;
  private static final int MOST_NAMED = 5;
  private static final String IF_IT_IS_OFF =
      "Stop its nodes yourself, and add --old-site-is-off. Keys that it revoked after its last cut here will work again.";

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
          "Leave the old site serving. Keep workers away from the new one, which takes the same keys.")
  private boolean rehearses;

  @Option(
      names = "--old-keys",
      description = "Take the cut's own keys and roles, though later cuts may show them revoked.")
  private boolean takesOldKeys;

  @Option(
      names = "--old-site-is-off",
      description = "You have stopped the old site yourself. Needed where a seal cannot stop it.")
  private boolean isOldSiteOff;

  @Option(
      names = "--accept-missing",
      description = "Go on without the messages whose bodies no cut has. They count as lost.")
  private boolean acceptsMissing;

  @Mixin private Output output = new Output();

  @Override
  public Integer call() throws IOException {
    UserException.require(
        only == null || at != null,
        "--node needs --at, so that every host takes the same cut. See 'tideq backup list'.");
    UserException.require(
        only == null || !rehearses || takesOldKeys,
        "--node with --rehearse needs --old-keys, since the live site's keys may change between two hosts' runs.");
    var begun = RestoreNote.in(dir);
    UserException.require(
        !Files.exists(dir.resolve("cluster.json")) || begun != null,
        dir + " already holds a cluster. Choose another --dir.");
    var old = YamlFiles.read(foundingFile, Founding.class);
    var hosts = YamlFiles.read(hostsFile, Hosts.class);
    try (var opened = BackupSource.Opened.at(store.placeAt(from), old.envelope());
        var trail = opened.trail()) {
      var shelf = opened.shelf();
      shelf.faults().forEach(fault -> output.note("Warning: " + fault));
      var note = begun != null ? begun : decide(shelf, trail, old, hosts);
      var cut = withAccessOf(read(choose(shelf, note)), note.laterIn(trail));
      var site = plan(old, cut, hosts, trail);
      String time = note.time();
      if (begun == null) note.write(dir);
      else requireResumable(begun, trail, hosts, site);
      restoreNodes(cut, site);
      writeOperatorsFiles(site);
      if (acceptsMissing
          || cut.manifest().parts().stream().anyMatch(part -> !part.lost().isEmpty()))
        output.note(
            "Warning: a message with no body counts as lost, and holds up its FIFO group or topic. On the new site, see 'tideq status' and 'tideq shard delete-lost'.");
      if (!cut.catalog().tables().masterKeys.sorted().isEmpty() && !Files.exists(masterKeys()))
        output.note(
            "Warning: %s does not exist. Give every node its master-keys.".formatted(masterKeys()));
      var answer = JsonMapper.shared().createObjectNode().put("time", time);
      nodesOf(site).forEach(answer.putArray("nodes")::add);
      output.print(answer, _ -> nextSteps(site, time));
    }
    return 0;
  }

  /** Whatever can be refused is refused before the old site is stopped. */
  private RestoreNote decide(Shelf shelf, Trail trail, Founding old, Hosts hosts)
      throws IOException {
    var chosen = shelf.cutAt(BackupSource.millisOf(at));
    if (!rehearses) chosen.archive().want(chosen.timeMillis());
    var cut = read(chosen);
    var lacking = BackupSource.lackingMasterKeys(cut, foundingFile);
    UserException.require(
        lacking.isEmpty(),
        String.join("; ", lacking)
            + ". Use today's file. If that key is lost for good, move the file away, and give it to each node yourself.");
    if (!rehearses) {
      var site = plan(old, cut, hosts, trail);
      var _ = withAccessOf(cut, laterThan(chosen, trail));
      boolean mayRepeat = only != null || Files.exists(dir.resolve(SEALING));
      String doubt = trail.whyUnstoppable(site.addresses(), mayRepeat);
      UserException.require(
          doubt.isEmpty() || isOldSiteOff,
          "the old site may serve on: " + doubt + ". " + IF_IT_IS_OFF);
      if (!doubt.isEmpty()) requireNewAddressesSilent(old, site);
      requireRestorable(cut, site, trail.isLastRestoredAt(site.addresses()));
      // A node of 0.4.0 lets a wanted cut expire.
      var _ = chosen.read();
      stopOldSite(trail, old, site);
      chosen = shelf.cutAt(BackupSource.millisOf(at));
    }
    return RestoreNote.of(chosen, manner(), hosts, laterThan(chosen, trail));
  }

  /** A directory that an earlier restore or drill has left must not pass for today's. */
  private void requireResumable(RestoreNote begun, Trail trail, Hosts hosts, NewSite site) {
    boolean isFinished =
        Files.exists(dir.resolve("cluster.json"))
            && (only == null
                || only.stream().allMatch(node -> Files.exists(NodeConfig.file(nodeDir(node)))));
    UserException.require(
        rehearses ? !isFinished : trail.isLastRestoredAt(site.addresses()),
        "%s holds an earlier %s, of the cut of %s. Choose another --dir."
            .formatted(dir, rehearses ? "rehearsal" : "restore", begun.time()));
    UserException.require(
        begun.hosts().equals(RestoreNote.textOf(hosts)),
        dir + " was begun with other hosts. Give the same, or choose another --dir.");
  }

  private void stopOldSite(Trail trail, Founding old, NewSite site) throws IOException {
    if (!Files.exists(dir.resolve(SEALING))) PrivateFiles.create(dir.resolve(SEALING), "");
    trail.sealFor(site.addresses());
    output.note("Sealed the backup.");
    if (isOldSiteOff) return;
    var serving =
        oldSite(trail, old, site)
            .awaitStop(() -> output.progress("Waiting for the old site to see the seal"));
    UserException.require(
        serving.isEmpty(),
        "the old site serves on at %s. It cannot reach this store, or its backup has moved. %s"
            .formatted(Iterables.limit(serving, MOST_NAMED), IF_IT_IS_OFF));
  }

  /** The operator's word is of the old site. What serves there is one that a restore has made. */
  private void requireNewAddressesSilent(Founding old, NewSite site) throws IOException {
    var endpoints = new TreeSet<URI>();
    site.members().forEach(member -> endpoints.add(URI.create(member.endpoint())));
    var serving = nodesAt(endpoints, old).serving();
    UserException.require(
        serving.isEmpty(),
        "this cluster serves at %s, which a seal would stop. Nothing was sealed. To give it a missing node, start that with an empty data/."
            .formatted(Iterables.limit(serving, MOST_NAMED)));
  }

  private OldSite oldSite(Trail trail, Founding old, NewSite site) throws IOException {
    var endpoints = new TreeSet<URI>();
    for (var address : oldAddresses(trail.allHolders(), old)) {
      if (address.contains("://")) endpoints.add(URI.create(address));
    }
    site.members().forEach(member -> endpoints.remove(URI.create(member.endpoint())));
    return nodesAt(endpoints, old);
  }

  private OldSite nodesAt(Set<URI> endpoints, Founding old) throws IOException {
    var file = oldClusterFile(old);
    return new OldSite(
        endpoints,
        new Trust(old.authority().certificate()),
        file.adminKey() == null ? old.admin() : file.admin());
  }

  private List<String> oldAddresses(List<String> holders, Founding old) throws IOException {
    var addresses = new ArrayList<>(holders);
    addresses.addAll(BackupRuntime.siteOf(old.founders()));
    oldClusterFile(old).endpoints().forEach(endpoint -> addresses.add(endpoint.toString()));
    return addresses;
  }

  private ClusterFile oldClusterFile(Founding old) throws IOException {
    var file = foundingFile.resolveSibling("cluster.json");
    return Files.exists(file) ? ClusterFile.read(file) : ClusterFile.of(old.admin(), List.of());
  }

  private List<Shelf.Entry> laterThan(Shelf.Entry cut, Trail trail) throws IOException {
    try {
      return takesOldKeys ? List.of() : trail.endsAfter(cut);
    } catch (BadObjectException e) {
      throw unknownAccess(e);
    }
  }

  private static Cut withAccessOf(Cut cut, List<Shelf.Entry> later) throws IOException {
    try {
      return cut.withAccessOf(later);
    } catch (BadObjectException e) {
      throw unknownAccess(e);
    }
  }

  private static UserException unknownAccess(BadObjectException cause) {
    return new UserException(
        "later cuts must show which keys were revoked, but %s. With --old-keys, all that worked at the cut work again."
            .formatted(cause.getMessage()),
        cause);
  }

  private Shelf.Entry choose(Shelf shelf, RestoreNote note) throws IOException {
    UserException.require(
        note.manner().equals(manner()),
        "%s was begun as a %s. For anything else, choose another --dir."
            .formatted(dir, note.manner()));
    var cut = shelf.cutAt(BackupSource.millisOf(at == null ? note.time() : at));
    UserException.require(
        BackupSource.timeOf(cut.timeMillis()).equals(note.time()),
        "%s was begun from the cut of %s. For another cut, choose another --dir."
            .formatted(dir, note.time()));
    return cut;
  }

  private String manner() {
    return (rehearses ? "rehearsal" : "restore")
        + (takesOldKeys ? " with" : " without")
        + " --old-keys";
  }

  private static Cut read(Shelf.Entry entry) throws IOException {
    return Cut.read(entry.archive(), entry.timeMillis());
  }

  private NewSite plan(Founding old, Cut cut, Hosts hosts, Trail trail) throws IOException {
    var members = cut.catalog().tables().members.sorted().values();
    // A restore may take the hosts of a site that it stops, and that is not the cut's.
    var taken = rehearses ? oldAddresses(trail.holder(), old) : List.<String>of();
    var site = NewSite.of(old, members, hosts, taken, rehearses);
    for (int node : nodesOf(site)) {
      var _ = site.config(node);
    }
    return site;
  }

  private List<Integer> nodesOf(NewSite site) {
    return only != null ? only.stream().distinct().toList() : List.copyOf(site.hosts().keySet());
  }

  /**
   * Nothing less than reading shows a damaged object. Other hosts' parts are read too, if the seal
   * may yet stop a site.
   */
  private void requireRestorable(Cut cut, NewSite site, boolean isSealed) throws IOException {
    var parts =
        isSealed || isOldSiteOff
            ? nodesOf(site).stream().flatMap(node -> cut.partsOn(node).stream()).distinct().toList()
            : cut.manifest().parts();
    long bytes = parts.stream().mapToLong(part -> Run.bytesOf(part.runs())).sum();
    requireAccepted(
        cut,
        VerifyBackupCommand.checkOf(cut, bytes, output).ofParts(parts),
        isSealed ? "" : "Nothing was sealed. ");
  }

  private void requireAccepted(Cut cut, Findings findings, String state) {
    if (findings.allowRestore(acceptsMissing)) return;
    throw new UserException(
        "%s. %sPut back what is bad, or take an earlier cut with --at and a new --dir.%s"
            .formatted(
                String.join("; ", findings.lines(cut.catalog())),
                state,
                findings.allowRestore(/* acceptsLacking= */ true)
                    ? " To go on without those messages, add --accept-missing."
                    : ""));
  }

  private void restoreNodes(Cut cut, NewSite site) {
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
    nodes.stream()
        .gather(
            Gatherers.mapConcurrent(
                NODES_AT_ONCE,
                node -> restoreNode(cut, site, node, bytes -> progress.accept(node, bytes))))
        .flatMap(findings -> findings.lines(cut.catalog()).stream())
        .distinct()
        .forEach(line -> output.note("Warning: " + line));
  }

  private Findings restoreNode(Cut cut, NewSite site, int node, LongConsumer progress) {
    var nodeDir = nodeDir(node);
    var founding = site.founding();
    try {
      var findings =
          BackupRuntime.restore(cut, nodeDir, site.config(node), acceptsMissing, progress);
      requireAccepted(cut, findings, "");
      if (Files.exists(masterKeys()))
        new MasterKeyFile(nodeDir.resolve(MasterKeyFile.NAME))
            .addAllOf(new MasterKeyFile(masterKeys()));
      var identity = founding.certify(node, List.of(site.host(node).host()));
      BackupRuntime.finish(
          nodeDir, site.config(node), founding.authority().certificate(), identity);
      return findings;
    } catch (IOException e) {
      throw new UncheckedIOException(Errands.explain(e) + ". Run this again to resume.", e);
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
    var keys = oldClusterFile(founding);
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
