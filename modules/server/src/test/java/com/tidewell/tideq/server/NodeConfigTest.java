package com.tidewell.tideq.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeConfigTest {
  private static final String SECRET = NodeConfig.newSecret();
  private static final String SAMPLE =
      """
      id: 2
      secret: %s
      shards: 32
      clientListen: 127.0.0.1:9325
      peerListen: 127.0.0.1:10325
      memoryMb: 512
      founders:
        - id: 2
          peer: 127.0.0.1:10325
          endpoint: http://127.0.0.1:9325
      """
          .formatted(SECRET);

  @TempDir private Path dir;

  @Test
  void aFileSavedOnWindowsWithCommentsReadsTheSame() throws IOException {
    var saved =
        "\uFEFF# Zürich, rack 4\n" + SAMPLE.replace("512", "512   # was 4096") + "\n# threads: 3\n";

    assertThat(read(saved.replace("\n", "\r\n"))).isEqualTo(read(SAMPLE));
    assertThat(read(SAMPLE).memoryMb()).isEqualTo(512);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          memoryMb: 512        | memoryMB: 512          | no setting 'memoryMB'
          memoryMb: 512        | memoryMb: 100          | memoryMb must be 256 or more
          memoryMb: 512        | memoryMb: 2 GB         | setting 'memoryMb'
          memoryMb: 512        | memoryMb: 512.5        | setting 'memoryMb'
          memoryMb: 512        | shards: 8              | 'shards' is given twice
          memoryMb: 512        | secretFile: secret     | secret or secretFile, not both
          memoryMb: 512        | threads: 0             | threads must be
          memoryMb: 512        | tlsOnLoopback: maybe   | setting 'tlsOnLoopback'
          memoryMb: 512        | keyFile: key.pem       | certificateFile and keyFile
          memoryMb: 512        | behindTlsProxy: true   | needs publicUrl
          memoryMb: 512        | publicUrl: example.com | publicUrl must be like
          memoryMb: 512        | memoryMb 512           | line
          shards: 32           | "# shards: 32"         | shards must be given
          127.0.0.1:9325       | 9325                   | clientListen must be host:port
          endpoint:            | endPoint:              | no setting 'endPoint'
          clientListen:        | clientlisten:          | no setting 'clientlisten'
          """)
  void aMistakeIsRefusedByName(String right, String wrong, String complaint) {
    assertThatThrownBy(() -> read(SAMPLE.replace(right, wrong)))
        .isInstanceOf(UserException.class)
        .hasMessageContainingAll("node.yaml", complaint);
  }

  @Test
  void aBrokenLineDoesNotGiveTheSecretAway() {
    assertThatThrownBy(() -> read(SAMPLE.replace("secret: ", "secret: x: ")))
        .hasMessageContaining("line 2")
        .message()
        .doesNotContain(SECRET.substring(0, 8));
  }

  @Test
  void theSecretMayLieInAFileOfItsOwnAndPathsStartAtTheSettings() throws IOException {
    var settings = Files.createDirectory(dir.resolve("settings")).resolve("node2.yaml");
    Files.writeString(
        settings,
        SAMPLE.replace("secret: " + SECRET, "secretFile: ../secret\nnodeKeyFile: ../key.pem"));
    Files.writeString(dir.resolve("secret"), "\uFEFF" + SECRET + "\r\n");

    var config = NodeConfig.readFile(settings);

    assertThat(config.secretBytes()).isEqualTo(read(SAMPLE).secretBytes());
    var elsewhere = Path.of("/elsewhere");
    assertThat(NodeTls.keyFile(config, elsewhere).normalize()).isEqualTo(dir.resolve("key.pem"));
    assertThat(NodeTls.authorityFile(config, elsewhere))
        .isEqualTo(dir.resolve("settings/tls/ca.pem"));
    Files.writeString(dir.resolve("secret"), "secret: " + SECRET);
    assertThatThrownBy(() -> NodeConfig.readFile(settings))
        .hasMessageContaining("must hold the secret")
        .hasMessageNotContaining(SECRET);
  }

  @Test
  void anEmptyFileIsCalledEmpty() {
    assertThatThrownBy(() -> read("# nothing yet\n")).hasMessageEndingWith("node.yaml is empty");
  }

  @ParameterizedTest
  @CsvSource({
    "127.0.0.1, false",
    "localhost, false",
    "'[::1]', false",
    "0.0.0.0, true",
    "10.0.0.7, true",
    "queue-7.internal, true"
  })
  void bothPortsUseTlsBeyondLoopback(String host, boolean tls) throws IOException {
    var config = read(SAMPLE.replaceAll("Listen: 127.0.0.1(:\\d+)", "Listen: \"" + host + "$1\""));

    assertThat(config.usesClientTls()).isEqualTo(tls);
    assertThat(config.usesPeerTls()).isEqualTo(tls);
  }

  @Test
  void aProxyTurnsTlsOffForClientsButNotForPeers() throws IOException {
    var config =
        read(
            SAMPLE.replace("Listen: 127.0.0.1", "Listen: 0.0.0.0")
                + "behindTlsProxy: true\npublicUrl: https://queues.example.com\n");

    assertThat(config.usesClientTls()).isFalse();
    assertThat(config.usesPeerTls()).isTrue();
  }

  private NodeConfig read(String text) throws IOException {
    Files.writeString(NodeConfig.file(dir), text);
    return NodeConfig.read(dir);
  }
}
