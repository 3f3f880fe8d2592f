package com.tidewell.tideq.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import com.tidewell.tideq.base.disk.Mark;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a node's {@link Mark} in shared memory, which any user may write and a reboot empties. */
final class MarkFile {
  private static final Logger LOG = LoggerFactory.getLogger(MarkFile.class);
  private static final Path FOLDER = Path.of("/dev/shm");

  private MarkFile() {}

  static Mark open(Path nodeDir, NodeConfig config) {
    if (Boolean.TRUE.equals(config.diskNeverGoesBack())) return Mark.needless();
    try {
      var user = Files.getAttribute(Path.of("/proc/self"), "unix:uid");
      return map(FOLDER.resolve(name(nodeDir, config, user)), user);
    } catch (IOException e) {
      LOG.warn(
          "Node {} cannot keep its mark in {}, so each restart counts as a reboot: {}",
          config.id(),
          FOLDER,
          e.toString());
      return Mark.blank();
    }
  }

  /** It rests on nothing in the data, so that a node finds its mark whatever disk it is given. */
  private static String name(Path nodeDir, NodeConfig config, Object user) throws IOException {
    var hash =
        Hashing.hmacSha256(config.secretBytes().toArray())
            .hashString("mark of %s in %s".formatted(user, nodeDir.toRealPath()), UTF_8);
    return "tideq-node%d-%s".formatted(config.id(), hash.toString().substring(0, 24));
  }

  static Mark map(Path file, Object user) throws IOException {
    var onlyOwner =
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
    try (var channel =
        FileChannel.open(file, Set.of(CREATE, READ, WRITE, NOFOLLOW_LINKS), onlyOwner)) {
      if (!Files.getAttribute(file, "unix:uid", NOFOLLOW_LINKS).equals(user))
        throw new IOException(file + " belongs to another user");
      if (!Files.getFileStore(file).type().equals("tmpfs"))
        throw new IOException(file + " is not on tmpfs, and so could go back with a disk");
      // Where memory is short, a write fails, but a store to a hole would end the process.
      long size = channel.size();
      if (size < Mark.BYTES) channel.write(ByteBuffer.allocate(Mark.BYTES - (int) size), size);
      return Mark.in(
          channel.map(FileChannel.MapMode.READ_WRITE, 0, Mark.BYTES),
          () -> System.nanoTime() / 1_000_000,
          file.toString());
    }
  }
}
