package com.tidewell.tideq.server.cli;

import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.server.NodeConfig;
import com.tidewell.tideq.server.UserException;
import com.tidewell.tideq.storage.Inspector;
import com.tidewell.tideq.storage.Storage.Condition;
import com.tidewell.tideq.storage.local.LocalDisk;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.json.JsonMapper;

@Command(
    name = "inspect",
    description =
        "Describe a stopped node's data, and change nothing. Exit with 1 if it is damaged.")
final class InspectCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DIR", description = "A node's directory, or the data/ inside it.")
  private Path dir = Path.of("");

  @Option(
      names = "--scan",
      description = "Also read the whole log, and check every record's checksum.")
  private boolean scan;

  @Mixin private Output output = new Output();

  @Override
  public Integer call() {
    var data = Files.isDirectory(NodeConfig.dataDir(dir)) ? NodeConfig.dataDir(dir) : dir;
    UserException.require(
        Stream.of("identity", "log", "pages").anyMatch(name -> Files.exists(data.resolve(name))),
        dir + " holds no node's data. Name the directory that has node.yaml.");
    try (var disk = LocalDisk.openToInspect(data)) {
      var inspector = new Inspector(disk);
      var report = inspector.report();
      var problems = new ArrayList<>(report.problems());
      if (scan) problems.addAll(scan(inspector, report));
      var condition = problems.isEmpty() ? report.condition() : Condition.DAMAGED;
      var answer = JsonMapper.shared().valueToTree(report).asObject();
      answer.put("condition", condition.name());
      answer.put("conditionAtStart", report.condition().name());
      problems.forEach(answer.putArray("problems")::add);
      output.print(answer, _ -> describe(report, condition, problems));
      return problems.isEmpty() ? 0 : 1;
    }
  }

  private List<String> scan(Inspector inspector, Inspector.Report report) {
    var problems = new ArrayList<String>();
    var scan = inspector.scan(report);
    for (var segment : report.segments()) {
      output.note("Reading " + segment.file());
      for (var batch : scan.badBatches(segment.number())) {
        String finding = segment.file() + " has a bad batch at address " + batch.address();
        if (batch.synced()) problems.add(finding);
        else
          output.note(finding + ". Nothing shows that it was synced, so a crash may have torn it.");
      }
    }
    return problems;
  }

  private static String describe(
      Inspector.Report report, Condition condition, List<String> problems) {
    var summary =
        new Table("Condition", condition)
            .row("A start finds", report.condition())
            .row("Checkpoint", report.checkpoint())
            .row("Page bytes", report.pagesBytes());
    problems.forEach(problem -> summary.row("Problem", problem));
    var segments = new Table("SEGMENT", "BYTES", "LIVE BYTES");
    report
        .segments()
        .forEach(each -> segments.row(each.file(), each.fileBytes(), each.liveBytes()));
    var groups = new Table("GROUP", "RECORDS TO REPLAY", "LIVE BYTES");
    report
        .groups()
        .forEach(each -> groups.row(name(each.group()), each.recordsToReplay(), each.liveBytes()));
    return summary
        + "\n\n"
        + segments
        + "\n\n"
        + groups
        + (problems.isEmpty()
            ? ""
            : "\n\nStart the node as it is: it repairs itself from its peers.");
  }

  private static String name(int group) {
    if (group < 0) return "this node's own (" + group + ")";
    return group == Groups.CATALOG
        ? "catalog"
        : Groups.describe(Groups.shardOf(group)) + " " + Groups.kind(group);
  }
}
