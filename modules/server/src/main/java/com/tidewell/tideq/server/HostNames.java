package com.tidewell.tideq.server;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.net.InetAddresses;
import com.tidewell.tideq.client.Folders;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.Security;
import java.util.List;
import java.util.Set;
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
    InetAddress[] resolve(String host) throws UnknownHostException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(HostNames.class);
  private static final String FILE = "peer-hosts";

  private final Path file;
  private final NameServer server;
  private final SetMultimap<String, InetAddress> last = LinkedHashMultimap.create();

  HostNames(Path nodeDir, NameServer server) {
    file = nodeDir.resolve(FILE);
    this.server = server;
    if (Files.exists(file)) load();
  }

  /**
   * Asks the system's resolver. Call it before the process looks up any name, since the JVM would
   * keep an answer for 30 s, and a failure for 10 s, and reads these settings only once.
   */
  static HostNames ofSystem(Path nodeDir) {
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
    return new HostNames(nodeDir, InetAddress::getAllByName);
  }

  /** Blocks. Gives nothing if the name has never resolved. */
  List<InetAddress> resolve(String host) {
    try {
      var addresses = List.of(server.resolve(host));
      remember(host, addresses);
      return addresses;
    } catch (UnknownHostException _) {
      return recall(host);
    }
  }

  private synchronized List<InetAddress> recall(String host) {
    return List.copyOf(last.get(host));
  }

  /** A node must run on a full disk too. */
  private synchronized void remember(String host, List<InetAddress> addresses) {
    if (last.replaceValues(host, addresses).equals(Set.copyOf(addresses))) return;
    var lines =
        last.entries().stream()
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
