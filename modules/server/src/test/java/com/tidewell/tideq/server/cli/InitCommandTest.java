package com.tidewell.tideq.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.tidewell.tideq.client.ClusterFile;
import com.tidewell.tideq.server.NodeConfig;
import com.tidewell.tideq.server.NodeConfig.Member;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class InitCommandTest {
  private static final String HOSTS =
      """
      publicUrl: https://queues.example.com
      nodes:
        - {host: a.example.com, zone: east}
        - {host: a.example.com, port: 9400, zone: east, memoryMb: 256}
        - {host: "2001:db8::7", zone: west}
      """;

  @TempDir private Path dir;

  private final StringWriter errors = new StringWriter();

  @Test
  void aHostsFileGivesNodesThatUseTlsAndKeepTheirSecrets() throws IOException {
    assertThat(init(HOSTS)).isZero();

    var cluster = ClusterFile.read(dir.resolve("out/cluster.json"));
    assertThat(cluster.endpoints())
        .map(URI::toString)
        .containsExactly(
            "https://a.example.com:9324",
            "https://a.example.com:9400",
            "https://[2001:db8::7]:9324");
    assertThat(dir.resolve("out/ca.pem")).hasContent(cluster.caCertificate());
    var second = NodeConfig.read(dir.resolve("out/node2"));
    assertThat(second.usesClientTls()).isTrue();
    assertThat(second.peerListen()).isEqualTo("0.0.0.0:10400");
    assertThat(second.memoryMb()).isEqualTo(256);
    for (var secret :
        List.of("cluster.json", "founding.yaml", "node2/node.yaml", "node2/tls/node-key.pem")) {
      assertThat(
              PosixFilePermissions.toString(
                  Files.getPosixFilePermissions(dir.resolve("out/" + secret))))
          .as(secret)
          .isEqualTo("rw-------");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          port: 9400     | port: 9324           | a.example.com:9324 is used twice
          port: 9400     | port: 65000          | port 66000 is not from 1
          zone: west     | zones: west          | no setting 'zones'
          zone: west     | machine: rack4       | has a zone
          zone: west     | zone: East           | differ only in case
          zone: west     | zone: east.          | zone must be a plain name
          {host: "2001   | {hots: "2001         | no setting 'hots'
          memoryMb: 256  | memoryMb: 64         | memoryMb must be 256
          "2001:db8::7"  | b.example.com:9324   | without a port
          "2001:db8::7"  | 127.0.0.1            | all nodes on loopback, or none
          "2001:db8::7"  | 127.0.1.256          | line 5: host must be a name or an IP address
          "2001:db8::7"  | 10.0.0.010           | host must be a name or an IP address
          "2001:db8::7"  | 10.1                 | host must be a name or an IP address
          "2001:db8::7"  | 167772161            | host must be a name or an IP address
          "2001:db8::7"  | a..test              | host must be a name or an IP address
          "2001:db8::7"  | a-.test              | host must be a name or an IP address
          "2001:db8::7"  | tideq_2              | has an underscore
          "2001:db8::7"  | a.4test              | host must be a name or an IP address
          "2001:db8::7"  | 0.0.0.0              | where others reach it
          "2001:db8::7"  | A.Example.com.       | a.example.com:9324 is used twice
          zone: west     | machine: rack\u00a04  | machine must be a plain name
          west}          | west, machine: A.example.com} | differ only in case
          zone: west     | zone: *w             | line 5: found undefined alias w
          zone: west     | zone: !env WEST      | line 5: setting 'zone' has a tag
          zone: west     | zone: [west]         | setting 'zone' must be one value
          port: 9400     | port: 09400          | line 4: setting 'port' must be a whole number
          port: 9400     | port: 4294976696     | setting 'port' is too large
          port: 9400     | <<: {port: 9400}     | no setting '<<'
          {host: "2001:db8::7", zone: west} | b.test | line 5: an entry of setting 'nodes' must hold settings
          publicUrl: https://queues.example.com | behindTlsProxy: 2 | must be true or false
          https://queues | queues               | publicUrl must be like
          """)
  void aMistakeIsRefusedBeforeAnythingIsWritten(String right, String wrong, String complaint)
      throws IOException {
    assertThat(init(HOSTS.replace(right, wrong))).isEqualTo(1);

    assertThat(errors.toString()).contains(complaint).hasLineCount(1);
    assertThat(dir.resolve("out")).doesNotExist();
  }

  @Test
  void anAliasStandsForWhatItsAnchorNames() throws IOException {
    var hosts =
        """
        nodes:
          - {host: a.test, zone: &z west, memoryMb: &m 512}
          - {host: b.test, zone: *z, memoryMb: *m}
          - {host: c.test, zone: east}
        """;

    assertThat(init(hosts)).isZero();

    var second = NodeConfig.read(dir.resolve("out/node2"));
    assertThat(second.founders()).map(Member::zone).containsExactly("west", "west", "east");
    assertThat(second.memoryMb()).isEqualTo(512);
    assertThat(errors.toString()).contains("with two zones");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.10", "010", "1e3", "0x1F", "True", "no", "1_000"})
  void aNameThatLooksLikeSomethingElseStaysAsItIsWritten(String name) throws IOException {
    assertThat(init("nodes: [{host: a.test, zone: %s, machine: %<s}]".formatted(name))).isZero();

    var founder = NodeConfig.read(dir.resolve("out/node1")).founders().getFirst();
    assertThat(List.of(founder.zone(), founder.machine())).containsOnly(name);
  }

  @Test
  void everySpellingOfAHostIsOneMachine() throws IOException {
    var hosts =
        """
        nodes:
          - {host: a.test}
          - {host: A.Test., port: 9400}
          - {host: "2001:db8::7"}
          - {host: "2001:DB8:0::0007", port: 9400}
        """;

    assertThat(init(hosts)).isZero();

    assertThat(NodeConfig.read(dir.resolve("out/node1")).founders())
        .map(Member::machine)
        .containsExactly("a.test", "a.test", "2001:db8::7", "2001:db8::7");
  }

  @Test
  void markersMaySurroundTheSettingsButNotPartThem() throws IOException {
    assertThat(init(HOSTS + "---\nshards: 7\n")).isEqualTo(1);
    assertThat(errors.toString()).contains("line 7: a second document");

    assertThat(init("---\n" + HOSTS + "---\n")).isZero();
  }

  @Test
  void aLineThatIsIndentedTooFarIsNotTakenForTheRestOfAName() throws IOException {
    assertThat(init("nodes:\n  - host: a.test\n    zone: west\n     - b.test\n")).isEqualTo(1);

    assertThat(errors.toString()).contains("line 3: setting 'zone' runs on");
  }

  @Test
  void twoZonesAreWarnedOfAndThreeAreNot() throws IOException {
    assertThat(init(HOSTS.replace("9400, zone: east", "9400, zone: north"))).isZero();
    assertThat(errors.toString()).isEmpty();
    MoreFiles.deleteRecursively(dir.resolve("out"), RecursiveDeleteOption.ALLOW_INSECURE);

    assertThat(init(HOSTS)).isZero();
    assertThat(errors.toString()).contains("with two zones");
  }

  @Test
  void anExistingClusterIsNotOverwritten() throws IOException {
    assertThat(init(HOSTS)).isZero();
    var before = Files.readString(dir.resolve("out/founding.yaml"));

    assertThat(init(HOSTS)).isEqualTo(1);

    assertThat(errors.toString()).contains("already holds a cluster");
    assertThat(dir.resolve("out/founding.yaml")).hasContent(before);
  }

  @ParameterizedTest
  @CsvSource({"'', 32", "'plannedNodes: 27', 108", "'shards: 7', 7"})
  void shardsAreCountedForThePlannedSize(String line, int shards) throws IOException {
    assertThat(init(line + "\n" + HOSTS.replaceAll("shards: .*", ""))).isZero();
    assertThat(NodeConfig.read(dir.resolve("out/node1")).shards()).isEqualTo(shards);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "plannedNodes: 2",
        "plannedNodes: 999999999",
        "plannedNodes: 9\nshards: 9",
        "cellSize: 4",
        "cellSize: -3"
      })
  void aPlanThatMakesNoSenseIsRefused(String lines) throws IOException {
    assertThat(init(lines + "\n" + HOSTS.replaceAll("shards: .*", ""))).isEqualTo(1);
    assertThat(dir.resolve("out")).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource({"'', 27", "'cellSize: 3', 3", "'cellSize: 0', 0"})
  void aNewClusterHasCellsUnlessItIsToldOtherwise(String line, int size) throws IOException {
    assertThat(init(line + "\n" + HOSTS)).isZero();
    assertThat(NodeConfig.read(dir.resolve("out/node1")).cellSize()).isEqualTo(size);
  }

  @Test
  void filesWithoutACellSizeMeanNoCellsAlsoForANodeThatJoins() throws IOException {
    assertThat(init(HOSTS)).isZero();
    for (var name : List.of("out/founding.yaml", "out/node1/node.yaml")) {
      var file = dir.resolve(name);
      Files.writeString(file, Files.readString(file).replace("cellSize: 27", ""));
    }

    assertThat(NodeConfig.read(dir.resolve("out/node1")).cellSize()).isZero();
    assertThat(Founding.readBeside(dir.resolve("out/cluster.json")).cellSize()).isZero();
  }

  private int init(String hosts) throws IOException {
    var file = Files.writeString(dir.resolve("hosts.yaml"), hosts);
    return Tideq.commandLine()
        .setErr(new PrintWriter(errors, true))
        .execute("init", "--hosts", file.toString(), "--dir", dir.resolve("out").toString());
  }
}
