package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class ManualTest {
  private static final Path README = DevCluster.ROOT.resolve("README.md");
  private static final Pattern LOCAL_LINK = Pattern.compile("]\\((?!https?:)([^)#]*)#?([^)]*)\\)");

  @Test
  void everyLinkLeadsToAFileAndAHeadingThatExist() throws IOException {
    var pages = new ArrayList<>(List.of(README, README.resolveSibling("CHANGELOG.md")));
    pages.addAll(pagesIn("docs"));
    pages.addAll(pagesIn("journal"));
    var dead = new ArrayList<String>();
    for (var page : pages) {
      for (var link : LOCAL_LINK.matcher(Files.readString(page)).results().toList()) {
        var target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
        String anchor = link.group(2);
        if (!Files.exists(target) || !(anchor.isEmpty() || anchors(target).contains(anchor)))
          dead.add(page.getFileName() + ": " + link.group());
      }
    }

    assertThat(dead).isEmpty();
  }

  @Test
  void everyPageIsLinkedFromTheReadmeOrTheArchitecture() throws IOException {
    String indexes =
        Files.readString(README)
            + Files.readString(README.resolveSibling("docs/internals/architecture.md"));

    assertThat(pagesIn("docs"))
        .isNotEmpty()
        .allSatisfy(page -> assertThat(indexes).contains(page.getFileName() + ")"));
  }

  private static List<Path> pagesIn(String folder) throws IOException {
    try (var files = Files.walk(README.resolveSibling(folder))) {
      return files.filter(file -> file.toString().endsWith(".md")).toList();
    }
  }

  private static List<String> anchors(Path page) throws IOException {
    return Files.readAllLines(page).stream()
        .filter(line -> line.startsWith("#"))
        .map(
            line -> line.replaceAll("^#+ |[^\\w -]", "").replace(' ', '-').toLowerCase(Locale.ROOT))
        .toList();
  }

  @Test
  void theKnownIssuesAreThoseThatTestsShow() throws IOException {
    var mark = Pattern.compile("@KnownBug\\(\\s*\"([^\"]+)\"");
    var shown = new HashSet<String>();
    try (var files = Files.walk(README.resolveSibling("modules"))) {
      for (var test :
          files.filter(file -> file.toString().matches(".*/src/test/.*Test.java")).toList())
        mark.matcher(Files.readString(test)).results().forEach(found -> shown.add(found.group(1)));
    }

    String readme = Files.readString(README);
    var listed =
        Pattern.compile("(?m)^- \\*\\*(.+?)\\.\\*\\*")
            .matcher(readme.substring(readme.indexOf("## Known issues")))
            .results()
            .map(found -> found.group(1));
    assertThat(listed).isNotEmpty().containsExactlyInAnyOrderElementsOf(shown);
  }
}
