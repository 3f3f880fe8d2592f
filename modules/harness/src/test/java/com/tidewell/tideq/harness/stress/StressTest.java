package com.tidewell.tideq.harness.stress;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class StressTest {
  private static final String NAMESPACE =
      "PATH=$PATH:/usr/sbin:/sbin exec unshare --net --map-root-user ";

  @TempDir Path dir;

  @Test
  void zoneThatIsCutOffLosesItsLeadsAndEveryMessageIsChecked() throws Exception {
    assumeTrue(
        shell(NAMESPACE + "ip tuntap add t mode tun").waitFor() == 0,
        "this needs network namespaces, tun devices and ip");

    Process run =
        shell(
            NAMESPACE
                + """
                timeout 500 "%s/bin/java" -Dtideq.root="%s" %s --dir "%s" --nodes 3 --set memoryMb=512 \
                --queues 200 --polls 10 --rate 100 --warm 1 --rest 0 --calm 2 --clients fleet \
                freeze --after 1 herd --clients 60 zone --seconds 8 --after 1
                """
                    .formatted(
                        System.getProperty("java.home"),
                        System.getProperty("tideq.root"),
                        Stress.class.getName(),
                        dir));
    String output = new String(run.getInputStream().readAllBytes(), UTF_8);

    assertThat(run.waitFor()).as(output).isZero();
    assertThat(output)
        .containsPattern("\\| [1-9]\\d* [1-9]\\d* 0 \\|")
        .containsPattern("freeze after=1: slowest ([6-9]\\d\\d|\\d{4,}).* node \\d+%")
        .containsPattern("herd clients=60: last answer \\d")
        .containsPattern("zone seconds=8 after=1: slowest in cut .*\\nchecks: all [1-9]");
  }

  private static Process shell(String command) throws IOException {
    var builder = new ProcessBuilder("sh", "-c", command).redirectErrorStream(true);
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return builder.start();
  }
}
