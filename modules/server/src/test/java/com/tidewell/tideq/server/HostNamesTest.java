package com.tidewell.tideq.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostNamesTest {
  private static final InetAddress OLD = InetAddress.ofLiteral("127.0.0.2");
  private static final InetAddress NEW = InetAddress.ofLiteral("::1");

  private final Map<String, List<InetAddress>> served = new HashMap<>();
  @TempDir private Path nodeDir;

  @Test
  void aStartWhileNamesDoNotResolveHasTheLastAnswers() {
    var names = start();
    served.putAll(Map.of("a", List.of(OLD), "b", List.of(OLD)));
    assertThat(names.resolve("a")).containsExactly(OLD);
    assertThat(names.resolve("b")).containsExactly(OLD);
    served.put("b", List.of(NEW, OLD));
    assertThat(start().resolve("b")).containsExactly(NEW, OLD);

    served.clear();

    assertThat(start().resolve("a")).containsExactly(OLD);
    assertThat(start().resolve("b")).containsExactly(NEW, OLD);
    assertThat(start().resolve("c")).isEmpty();
  }

  @Test
  void aFileThatCannotBeReadOrWrittenStopsNothing() throws IOException {
    Files.writeString(nodeDir.resolve("peer-hosts"), "\nno address\n");
    Files.createDirectory(nodeDir.resolve("peer-hosts.new"));
    served.put("a", List.of(OLD));

    assertThat(start().resolve("a")).containsExactly(OLD);
  }

  private HostNames start() {
    return new HostNames(
        nodeDir,
        host -> {
          var address = served.get(host);
          if (address == null) throw new UnknownHostException(host);
          return address.toArray(InetAddress[]::new);
        });
  }
}
