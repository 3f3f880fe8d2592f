package com.tidewell.tideq.server.cli;

import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

/** The {@code --json} option, and the two ways of printing that it chooses between. */
final class Output {
  @Option(names = "--json", description = "Print JSON, for scripts.")
  private boolean json;

  @Spec(Spec.Target.MIXEE)
  private @Nullable CommandSpec command;

  void print(JsonNode answer, Function<JsonNode, ?> forPeople) {
    var out = Objects.requireNonNull(command).commandLine().getOut();
    out.println(json ? answer.toPrettyString() : forPeople.apply(answer));
  }
}
