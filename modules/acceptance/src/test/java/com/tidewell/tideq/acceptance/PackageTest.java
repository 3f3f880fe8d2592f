package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class PackageTest {
  @TempDir private Path dir;

  @Test
  void aPackageBuiltFromACloneRunsTheMainJobOnItsOwn() throws Exception {
    // The clone is of the working tree as it is now, committed or not.
    run("git", "init", "-q", "--bare", "-b", "main", "origin.git");
    gitOnWorkingTree("add", "--all");
    gitOnWorkingTree(
        "-c",
        "user.name=test",
        "-c",
        "user.email=test@example.com",
        "commit",
        "-q",
        "--no-gpg-sign",
        "-m",
        "Snapshot");
    run("git", "clone", "-q", "file://" + dir.resolve("origin.git"), "clone");
    var tarball = run(dir.resolve("clone/bin/package").toString());
    var home = Files.createDirectory(dir.resolve("unpacked here"));
    run("tar", "-xzf", tarball, "-C", home.toString(), "--strip-components=1");
    MoreFiles.deleteRecursively(dir.resolve("clone"), RecursiveDeleteOption.ALLOW_INSECURE);
    var launcher = Files.createSymbolicLink(dir.resolve("tideq"), home.resolve("bin/tideq"));

    try (var cluster = DevCluster.start(launcher, 3, "--tls", "--shards", "4")) {
      var report =
          cluster.tideq(
              "bench",
              "--queues=20",
              "--rate=100",
              "--warmup=1s",
              "--duration=2s",
              "--threads=1",
              "--keys-dir=" + dir.resolve("keys"));

      assertThat(report.path("messagesPerSecond").asLong()).isPositive();
      assertThat(report.path("checks").values())
          .isNotEmpty()
          .allMatch(broken -> broken.asLong() == 0);
    }
    assertThat(home.resolve("deploy/tideq@.service"))
        .content()
        .contains("/opt/tideq/bin/tideq node");
    assertThat(home.resolve("docs/operations/deployment.md")).exists();
    assertThat(home.resolve("journal")).doesNotExist();
    assertThat(linkedFiles(home)).isNotEmpty().allSatisfy(file -> assertThat(file).exists());
    // An earlier release that is unpacked over this one loads every jar there.
    assertThat(home.resolve("lib")).isDirectoryNotContaining("glob:**.jar");
  }

  private static List<Path> linkedFiles(Path home) throws IOException {
    var link = Pattern.compile("]\\(([\\w./@-]+)[#)]");
    var linked = new ArrayList<Path>();
    try (var docs = Files.walk(home)) {
      var pages = docs.filter(file -> file.toString().endsWith(".md"));
      for (var page : pages.toList()) {
        link.matcher(Files.readString(page))
            .results()
            .forEach(found -> linked.add(page.resolveSibling(found.group(1))));
      }
    }
    return linked;
  }

  private void gitOnWorkingTree(String... arguments) throws IOException, InterruptedException {
    var git =
        Stream.of(
            "git", "--git-dir=" + dir.resolve("origin.git"), "--work-tree=" + DevCluster.ROOT);
    run(Stream.concat(git, Stream.of(arguments)).toArray(String[]::new));
  }

  @CanIgnoreReturnValue
  private String run(String... command) throws IOException, InterruptedException {
    return Program.run(Stream.concat(Stream.of("env", "-C", dir), Stream.of(command)).toArray())
        .succeeds();
  }
}
