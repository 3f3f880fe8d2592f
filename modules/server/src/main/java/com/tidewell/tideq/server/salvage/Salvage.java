package com.tidewell.tideq.server.salvage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import com.tidewell.tideq.client.BlockingClient;
import com.tidewell.tideq.client.ClusterFile;
import com.tidewell.tideq.server.PrivateFiles;
import com.tidewell.tideq.server.UserException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Fills a folder with what some copies of nodes hold, one copy at a time.
 *
 * <p>Each has a subfolder, which is marked as done only once all in it is whole and synced. A run
 * skips those, and reads any other copy again from its start.
 */
public final class Salvage implements AutoCloseable {
  private static final String LOCK = "salvage.lock";

  /** Admin calls to one sandbox. */
  public interface Calls {
    JsonNode call(String action, Map<String, ?> request);
  }

  /** What the command line lends it. Each takes a sandbox's cluster file. */
  public interface Commands {
    Calls adminOf(Path clusterFile, BlockingClient client);

    void backUpCatalog(Path clusterFile, Path file) throws IOException;
  }

  /** Nodes listen on loopback, from {@code firstPort} on and 1,000 higher. */
  public record Means(int firstPort, int standInMb, Commands commands, Consumer<String> notes) {}

  /** With no problems, the files have every message of that copy. */
  public record Outcome(long messages, List<String> problems) {}

  private final ClusterFile cluster;
  private final Path folder;
  private final Means means;
  private final FileChannel lock;

  public Salvage(ClusterFile cluster, Path folder, List<NodeCopy> copies, Means means)
      throws IOException {
    this.cluster = cluster;
    this.folder = folder;
    this.means = means;
    UserException.require(
        copies.stream().map(NodeCopy::id).distinct().count() == copies.size(),
        "two of those are copies of the same node. Give each a --to of its own.");
    for (var copy : copies) {
      UserException.require(
          !folder.startsWith(copy.dir()) && !copy.dir().startsWith(folder),
          "--to must lie apart from " + copy.dir());
      var source = folderOf(copy).resolve("source");
      UserException.require(
          !Files.exists(source) || copy.fingerprint().startsWith(Files.readString(source)),
          folderOf(copy) + " is of another copy of that node. Choose another --to.");
    }
    UserException.require(
        !Files.isRegularFile(folder), folder + " is a file. Choose a new folder for --to.");
    Files.createDirectories(folder);
    UserException.require(
        Files.exists(folder.resolve(LOCK)) || MoreFiles.listFiles(folder).isEmpty(),
        folder + " holds other files. Choose a new folder for --to.");
    // The messages are not encrypted there.
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
    lock = FileChannel.open(folder.resolve(LOCK), CREATE, WRITE);
    UserException.require(lock.tryLock() != null, "another salvage is writing to " + folder);
  }

  public Path folderOf(NodeCopy copy) {
    return folder.resolve("node" + copy.id());
  }

  public Outcome read(NodeCopy copy) throws IOException, InterruptedException {
    var out = folderOf(copy);
    var done = out.resolve("done");
    var scratch = folder.resolve("scratch");
    Sandbox.clear(scratch);
    if (Files.exists(done) && Files.size(done) > 0)
      return new Outcome(Long.parseLong(Files.readString(done)), List.of());
    rewrite(out.resolve("source"), copy.fingerprint());
    means.notes.accept("Starting node %d's copy in %s.".formatted(copy.id(), scratch));
    Outcome outcome;
    try (var sandbox = new Sandbox(copy, cluster, scratch, means)) {
      outcome = read(copy, sandbox, out);
    }
    if (outcome.problems.isEmpty()) rewrite(done, Long.toString(outcome.messages));
    Sandbox.clear(scratch);
    return outcome;
  }

  private Outcome read(NodeCopy copy, Sandbox sandbox, Path out)
      throws IOException, InterruptedException {
    var file = ClusterFile.read(sandbox.clusterFile());
    try (var client = new BlockingClient(file)) {
      var admin = means.commands.adminOf(sandbox.clusterFile(), client);
      new Reopening(copy, sandbox, admin, means.notes).run();
      means.notes.accept("Reading its queues.");
      var catalog = out.resolve("catalog.backup");
      Files.deleteIfExists(catalog);
      means.commands.backUpCatalog(sandbox.clusterFile(), catalog);
      var harvest = new Harvest(file, client, admin, out).run();
      var damage =
          copy.damage().stream()
              .map(each ->
                  "The copy is damaged, so its latest messages may be missing: %s. Salvage another node's too."
                      .formatted(each));
      return new Outcome(
          harvest.messages, Stream.concat(damage, harvest.problems.stream()).toList());
    }
  }

  private static void rewrite(Path file, String text) throws IOException {
    Files.deleteIfExists(file);
    PrivateFiles.create(file, text);
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
