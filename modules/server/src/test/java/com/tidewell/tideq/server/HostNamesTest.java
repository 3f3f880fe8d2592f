package com.tidewell.tideq.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostNamesTest {
  private static final InetAddress OLD = InetAddress.ofLiteral("127.0.0.2");
  private static final InetAddress NEW = InetAddress.ofLiteral("::1");

  private final Map<String, InetAddress> served = new HashMap<>();
  @TempDir private Path nodeDir;

  @Test
  void aStartWhileNamesDoNotResolveHasTheLastAnswers() {
    var names = start();
    served.putAll(Map.of("a", OLD, "b", OLD));
    assertThat(names.resolve("a")).isEqualTo(OLD);
    assertThat(names.resolve("b")).isEqualTo(OLD);
    served.put("b", NEW);
    assertThat(start().resolve("b")).isEqualTo(NEW);

    served.clear();

    assertThat(start().resolve("a")).isEqualTo(OLD);
    assertThat(start().resolve("b")).isEqualTo(NEW);
    assertThat(start().resolve("c")).isNull();
  }

  @Test
  void aFileThatCannotBeReadOrWrittenStopsNothing() throws IOException {
    Files.writeString(nodeDir.resolve("peer-hosts"), "\nno address\n");
    Files.createDirectory(nodeDir.resolve("peer-hosts.new"));
    served.put("a", OLD);

    assertThat(start().resolve("a")).isEqualTo(OLD);
  }

  private HostNames start() {
    return new HostNames(
        nodeDir,
        host -> {
          var address = served.get(host);
          if (address == null) throw new UnknownHostException(host);
          return address;
        });
  }
}
