package com.tidewell.tideq.server.cli;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import picocli.AutoComplete;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "completion",
    description = "Print a script for bash or zsh: source <(tideq completion)")
final class CompletionCommand implements Runnable {
  @Spec private @Nullable CommandSpec command;

  @Override
  public void run() {
    var root = requireNonNull(command).root();
    root.commandLine().getOut().println(AutoComplete.bash(root.name(), root.commandLine()));
  }
}
