package com.tidewell.tideq.server.cli;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "upgrade", description = "Finish an upgrade. 'tideq status' shows how far it is.")
final class UpgradeCommand extends Subcommand {
  @Command(
      name = "finalize",
      description =
          "Switch to this release's formats, once every node runs it. After that no node can go back.")
  void finalizeUpgrade(
      @Option(
              names = "--gone",
              split = ",",
              paramLabel = "ID",
              description = "Nodes that are down. They can return only on this release.")
          @Nullable List<Integer> gone,
      @Mixin Output output) {
    output.print(
        UpgradedNodes.of(tideq())
            .admin(
                "FinalizeUpgrade",
                Map.of("goneNodes", Objects.requireNonNullElse(gone, List.of()))),
        answer ->
            "The cluster is on version %d.".formatted(answer.path("version").asInt())
                + (answer.path("silentNodes").isEmpty()
                    ? ""
                    : " These nodes will follow when they are back on this release: "
                        + Table.joined(answer.path("silentNodes"))));
  }
}
