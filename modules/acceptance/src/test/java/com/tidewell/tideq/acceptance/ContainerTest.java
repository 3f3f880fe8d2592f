package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.dataformat.yaml.YAMLMapper;

/**
 * Runs the image's entry point with the arguments, variables and mounts of the Kubernetes
 * manifests, in a mount namespace that stands in for a container.
 */
@Timeout(300)
class ContainerTest {
  private static final Path MANIFESTS = DevCluster.ROOT.resolve("deploy/kubernetes");
  private static final Path CONTAIN =
      DevCluster.ROOT.resolve("modules/acceptance/src/test/resources/contain.sh");
  private static final int USER = 54_321;
  private static final int GROUP = 54_322;
  private static final int LIMIT_MB = 600;

  @TempDir private Path dir;

  @BeforeEach
  void requireNamespaces() throws Exception {
    assumeTrue(Program.run("unshare", "--mount", "true").status() == 0, "it may make mounts");
  }

  @Test
  void formattedVolumesFoundAClusterThatOutlivesANewUserAndALostVolume() throws Exception {
    try (var cluster = newCluster()) {
      for (int id = 1; id <= 3; id++) format(cluster, id).succeeds();
      for (int id = 1; id <= 3; id++) start(cluster, id, USER);
      cluster.awaitReady(1, 2, 3);
      var tenant = cluster.newTenant();
      cluster.run(tenant, "send", "orders", "order 1").succeeds();
      assertThat(commandLine(cluster, 1)).contains("-Dtideq.memoryMb=510");
      assertThat(Path.of("/proc/" + cluster.process(1).pid() + "/maps"))
          .content()
          .contains("native_epoll", "tcnative", "rocksdbjni", "lz4-java", "/dev/shm/tideq-node1-");
      assertThat(Files.getAttribute(volume(1).resolve("data/lock"), "unix:uid")).isEqualTo(USER);

      cluster.process(1).destroy();
      assertThat(cluster.process(1).waitFor()).isEqualTo(143);
      assertThat(cluster.log(1)).contains("Node 1 stops");
      shareWithGroup(volume(1), "g+rwX");
      start(cluster, 1, USER + 10);
      cluster.awaitReady(1);
      assertThat(cluster.log(1)).contains("its data is SOUND");

      cluster.kill(2);
      MoreFiles.deleteDirectoryContents(volume(2), RecursiveDeleteOption.ALLOW_INSECURE);
      assertThat(format(cluster, 2).fails()).contains("already runs", "an empty directory");
      start(cluster, 2, USER);
      cluster.awaitReady(2);
      DevCluster.await("node 3 can stop", () -> succeeds(cluster, "nodes", "can-stop", 3));
      cluster.kill(3);

      assertThat(cluster.run(tenant, "receive", "orders").succeeds()).contains("order 1");
      assertThat(cluster.log(1) + cluster.log(2)).doesNotContain("Cannot write", "Exception");
    }
  }

  @Test
  void oldDataIsMigratedWithNothingButItsVolume() throws Exception {
    try (var cluster = newCluster()) {
      var archive = DevCluster.ROOT.resolve("modules/acceptance/src/test/formats/version-7.tar.gz");
      Program.run("tar", "-xf", archive, "-C", volume(1), "--strip-components=2", "./node1/data")
          .succeeds();
      shareWithGroup(volume(1), "g+rwX");
      var job = container("migrate.yaml", "Job");

      var program = Program.run(environment(job), "", command(cluster, job, 1, USER));

      assertThat(program.succeeds()).startsWith("Migrated");
    }
  }

  @Test
  void emptyVolumesFoundNoCluster() throws Exception {
    try (var cluster = newCluster()) {
      for (int id = 1; id <= 3; id++) start(cluster, id, USER);
      for (int id : List.of(1, 2, 3))
        DevCluster.await("it listens", () -> cluster.log(id).contains("listens for clients"));

      cluster.run(Map.of(), "tenant", "create", "acme").fails();

      for (int id = 1; id <= 3; id++) {
        assertThat(cluster.isReady(id)).isFalse();
        assertThat(cluster.log(id)).contains("its data is EMPTY");
      }
      for (int id = 1; id <= 3; id++) cluster.kill(id);
      assertThat(format(cluster, 1).fails()).contains("already holds data");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "2000,  '', '',            1700, false",
    "20000, '', '',            4096, false",
    "20000, 50, '',            10000, false",
    "280,   85, '',            256, false",
    "2000,  85, memoryMb: 700, 700, false",
    "600,   85, memoryMb: 700, 700, true"
  })
  void memoryFollowsTheLimitUnlessItIsSet(
      int limitMb, String percent, String settings, int memoryMb, boolean warns) throws Exception {
    var file = Files.writeString(dir.resolve("node.yaml"), settings);
    var command = contained(USER, limitMb, List.of(file + ":/node.yaml:ro"));
    command.addAll(List.of("node", "--dir=/", "--config=/node.yaml"));
    // The JVM prints its properties, and ends before it takes the memory.
    var environment =
        Map.of(
            "JAVA_HOME",
            System.getProperty("java.home"),
            "TIDEQ_MEMORY_PERCENT",
            percent,
            "TIDEQ_JAVA_OPTS",
            "-XshowSettings:properties -version");

    var errors = Program.run(environment, "", command).errors();

    assertThat(errors).contains("tideq.memoryMb = " + memoryMb + "\n");
    assertThat(errors.contains("the kernel will kill it")).isEqualTo(warns);
  }

  @Test
  void fileSystemWithNoSizeIsRefusedWithTheReason() throws Exception {
    var script = "mount -t ramfs ramfs \"$1\" && exec \"$0\" init --nodes 1 --dir \"$1\"";

    var program = Program.run("unshare", "--mount", "sh", "-c", script, DevCluster.LAUNCHER, dir);

    assertThat(program.fails()).contains("reports no size (ramfs)").doesNotContain("\tat ");
  }

  /** Lays out the volumes as a kubelet would. */
  private PlacedCluster newCluster() throws Exception {
    var cluster = new PlacedCluster(dir, "tideq-1.test", "tideq-2.test", "tideq-3.test");
    Files.writeString(cluster.hostsFile(), "127.0.0.1 tideq-1.test tideq-2.test tideq-3.test\n");
    for (int id = 1; id <= 3; id++) {
      cluster.listenOn(id, "127.0.0.1");
      shareWithGroup(Files.createDirectory(volume(id)), "g+rwxs,o=");
    }
    var objects = Program.run(MANIFESTS.resolve("settings.sh"), cluster.files()).succeeds() + "\n";
    var settings = Files.createDirectory(dir.resolve("settings"));
    for (var file : object(objects, "ConfigMap").path("data").properties()) {
      assertThat(file.getValue().asString()).doesNotContain("secret:", "PRIVATE KEY");
      Files.writeString(settings.resolve(file.getKey()), file.getValue().asString());
    }
    var secrets = Files.createDirectory(dir.resolve("secrets"));
    for (var file : object(objects, "Secret").path("data").properties()) {
      var content = Base64.getDecoder().decode(file.getValue().asString());
      Files.write(secrets.resolve(file.getKey()), content);
    }
    shareWithGroup(settings, "a+rX");
    shareWithGroup(secrets, "g=rX,o=");
    return cluster;
  }

  private Program format(PlacedCluster cluster, int id) throws Exception {
    var container = container("volume.yaml", "Job");
    var environment = environment(container);
    environment.put("TIDEQ_JAVA_OPTS", "-Djdk.net.hosts.file=" + cluster.hostsFile());
    return Program.run(environment, "", command(cluster, container, id, USER));
  }

  private void start(PlacedCluster cluster, int id, int user) throws IOException {
    var container = container("tideq.yaml", "StatefulSet");
    cluster.start(id, environment(container), command(cluster, container, id, user));
  }

  private List<Object> command(PlacedCluster cluster, JsonNode container, int id, int user)
      throws IOException {
    var mounts = new ArrayList<>(List.of(cluster.hostsFile() + ":" + cluster.hostsFile() + ":ro"));
    for (var mount : container.path("volumeMounts")) {
      var name = mount.path("name").asString();
      mounts.add(
          "%s:%s:%s,noexec"
              .formatted(
                  name.equals("data") ? volume(id) : dir.resolve(name),
                  mount.path("mountPath").asString(),
                  mount.path("readOnly").asBoolean(false) ? "ro" : "rw"));
    }
    var command = contained(user, LIMIT_MB, mounts);
    for (var word : container.path("args"))
      command.add(word.asString().replaceAll("\\$\\(ORDINAL\\)|ORDINAL", Integer.toString(id)));
    return command;
  }

  /** Up to and with the entry point. */
  private List<Object> contained(int user, int limitMb, List<String> mounts) throws IOException {
    var root = Files.createDirectories(dir.resolve("root"));
    var command =
        new ArrayList<Object>(List.of("unshare", "--mount", CONTAIN, root, user, GROUP, limitMb));
    command.add(DevCluster.ROOT + ":/opt/tideq:ro");
    command.addAll(mounts);
    command.add("--");
    JsonMapper.shared()
        .readTree(instructions("ENTRYPOINT").getFirst())
        .forEach(word -> command.add(word.asString()));
    return command;
  }

  private static Map<String, String> environment(JsonNode container) throws IOException {
    var variables = new HashMap<>(Map.of("JAVA_HOME", System.getProperty("java.home")));
    for (var setting : instructions("ENV")) {
      var parts = setting.split("=", 2);
      if (parts[0].startsWith("TIDEQ_")) variables.put(parts[0], parts[1]);
    }
    for (var variable : container.path("env")) {
      if (variable.has("value"))
        variables.put(variable.path("name").asString(), variable.path("value").asString());
    }
    return variables;
  }

  private static List<String> instructions(String name) throws IOException {
    return Files.readAllLines(DevCluster.ROOT.resolve("Dockerfile")).stream()
        .filter(line -> line.startsWith(name + " "))
        .map(line -> line.substring(name.length() + 1))
        .toList();
  }

  private static JsonNode container(String file, String kind) throws IOException {
    return object(Files.readString(MANIFESTS.resolve(file)), kind)
        .at("/spec/template/spec/containers/0");
  }

  private static JsonNode object(String documents, String kind) {
    return Stream.of(documents.split("(?m)^---$", -1))
        .map(new YAMLMapper()::readTree)
        .filter(each -> each.path("kind").asString("").equals(kind))
        .findFirst()
        .orElseThrow();
  }

  private Path volume(int id) {
    return dir.resolve("volume" + id);
  }

  private static void shareWithGroup(Path path, String mode) throws Exception {
    Program.run("chgrp", "-R", GROUP, path).succeeds();
    Program.run("chmod", "-R", mode, path).succeeds();
  }

  private static String commandLine(PlacedCluster cluster, int id) {
    return cluster.process(id).info().commandLine().orElseThrow();
  }

  private static boolean succeeds(PlacedCluster cluster, Object... arguments) {
    try {
      return cluster.run(Map.of(), arguments).status() == 0;
    } catch (IOException | InterruptedException e) {
      throw new AssertionError(e);
    }
  }
}
