package com.tidewell.tideq.server;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.net.InetAddresses;
import com.tidewell.tideq.client.Folders;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Resolves the names of peers, and keeps the last answers in a file. A node links only with peers
 * that it can dial, so one that starts while the name server is down needs them. Safe for any
 * thread.
 */
final class HostNames {
  @FunctionalInterface
  interface NameServer {
    InetAddress resolve(String host) throws UnknownHostException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(HostNames.class);
  private static final String FILE = "peer-hosts";

  private final Path file;
  private final NameServer server;
  private final Map<String, InetAddress> last = new TreeMap<>();

  HostNames(Path nodeDir, NameServer server) {
    file = nodeDir.resolve(FILE);
    this.server = server;
    if (Files.exists(file)) load();
  }

  /** Blocks. Gives null if the name has never resolved. */
  @Nullable InetAddress resolve(String host) {
    try {
      var address = server.resolve(host);
      remember(host, address);
      return address;
    } catch (UnknownHostException _) {
      return recall(host);
    }
  }

  private synchronized @Nullable InetAddress recall(String host) {
    return last.get(host);
  }

  /** A node must run on a full disk too. */
  private synchronized void remember(String host, InetAddress address) {
    if (address.equals(last.put(host, address))) return;
    var lines =
        last.entrySet().stream()
            .map(each -> each.getValue().getHostAddress() + " " + each.getKey())
            .toList();
    var next = file.resolveSibling(FILE + ".new");
    try {
      Files.write(next, lines, CREATE, WRITE, TRUNCATE_EXISTING, SYNC);
      Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
      Folders.syncNameOf(file);
    } catch (IOException e) {
      LOG.warn("Cannot write {}: {}", file, e.toString());
    }
  }

  private void load() {
    try {
      for (var line : Files.readAllLines(file)) {
        var words = line.split(" ", 2);
        if (words.length == 2) last.put(words[1], InetAddresses.forString(words[0]));
      }
    } catch (IOException | IllegalArgumentException e) {
      LOG.warn("Cannot read {}: {}", file, e.toString());
    }
  }
}
