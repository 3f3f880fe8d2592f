package com.tidewell.tideq.harness.rig;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.tidewell.tideq.harness.support.Report;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What disks and operators do to a node's data. */
public final class DataDirectory {
  /** The parts of a data directory. */
  public static final List<String> PARTS = List.of("log", "pages", "identity");

  private final Path dir;
  private final Path backup;
  private final Report report;
  private final Runnable onDamage;

  DataDirectory(Path dir, Report report, Runnable onDamage) {
    this.onDamage = onDamage;
    this.dir = dir;
    this.report = report;
    backup = dir.resolveSibling("backup");
  }

  /** Safe while the node runs. */
  public long sizeMb() {
    return filesIn(dir).stream().mapToLong(file -> file.toFile().length()).sum() >> 20;
  }

  /** Those whose bytes have the mark, and match the pattern from there. Safe while it runs. */
  public List<Path> filesWith(String mark, Pattern pattern) throws IOException {
    var found = new ArrayList<Path>();
    for (Path file : filesIn(dir)) {
      try {
        String bytes = Files.readString(file, ISO_8859_1);
        int at = bytes.indexOf(mark);
        if (at >= 0 && pattern.matcher(bytes).find(at)) {
          found.add(file);
        }
      } catch (NoSuchFileException _) {
        // The node has freed it since it was listed.
      }
    }
    return found;
  }

  /** Safe while the node runs. Only these files leave the cache. */
  public void dropFromPageCache() throws IOException {
    for (Path file : filesIn(dir)) {
      // It fails for a file that the node has freed meanwhile.
      new ProcessBuilder("dd", "if=" + file, "iflag=nocache", "count=0").start().onExit().join();
    }
  }

  public void wipe() throws IOException {
    report.say("wipe %s", dir);
    MoreFiles.deleteDirectoryContents(dir, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  public void backUp() throws IOException {
    report.say("back up %s", dir);
    Commands.run("cp", "-Rp", dir, backup);
  }

  /** Puts the backup in the directory's place. After {@link #backUp}, every file is a copy. */
  public void restoreCopy() throws IOException {
    report.say("replace %s with its backup", dir);
    MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
    Files.move(backup, dir);
  }

  /** Sets the very files aside as the backup, and puts copies in their place. */
  public void runOnCopy() throws IOException {
    report.say("replace %s with a copy", dir);
    Files.move(dir, backup);
    Commands.run("cp", "-Rp", backup, dir);
  }

  /** Writes the backup over the same files, as a disk does that returns to a snapshot. */
  public void rollBack() throws IOException {
    report.say("roll %s back in place", dir);
    for (Path file : filesIn(dir)) {
      if (!Files.exists(backup.resolve(dir.relativize(file)))) {
        Files.delete(file);
      }
    }
    Commands.run("cp", "-Rp", backup + "/.", dir);
    MoreFiles.deleteRecursively(backup, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  /** Flips a bit in each file of one of the {@link #PARTS}. */
  public void flipBits(String part, RandomGenerator random) throws IOException {
    damage(
        part,
        "flip a bit",
        random,
        (file, offset) -> {
          var one = ByteBuffer.allocate(1);
          file.read(one, offset);
          one.put(0, (byte) (one.get(0) ^ (1 << random.nextInt(Byte.SIZE))));
          file.write(one.clear(), offset);
        });
  }

  /** Cuts short each file of one of the {@link #PARTS}. */
  public void truncate(String part, RandomGenerator random) throws IOException {
    damage(part, "truncate", random, FileChannel::truncate);
  }

  private interface Damage {
    void apply(FileChannel file, long offset) throws IOException;
  }

  /** Aims at bytes that are not zero, as most of a preallocated file holds nothing yet. */
  private void damage(String part, String what, RandomGenerator random, Damage damage)
      throws IOException {
    onDamage.run();
    for (Path path : filesIn(dir.resolve(part))) {
      try (var file = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
        byte[] bytes = Channels.newInputStream(file).readAllBytes();
        long used = offsetsInUse(bytes).count();
        if (used > 0) {
          int offset = offsetsInUse(bytes).skip(random.nextLong(used)).findFirst().orElseThrow();
          report.say("%s at byte %d of %s", what, offset, path);
          damage.apply(file, offset);
        }
      } catch (NoSuchFileException _) {
        // A running node has renamed or freed the file since it was listed.
      }
    }
  }

  private static IntStream offsetsInUse(byte[] bytes) {
    return IntStream.range(0, bytes.length).filter(offset -> bytes[offset] != 0);
  }

  private static List<Path> filesIn(Path folder) {
    while (true) {
      try (Stream<Path> paths = Files.walk(folder)) {
        return paths.filter(Files::isRegularFile).sorted().toList();
      } catch (IOException | UncheckedIOException e) {
        if (!Files.exists(folder)) {
          throw new IllegalStateException(e);
        }
        // A file went away under the walk.
      }
    }
  }
}
