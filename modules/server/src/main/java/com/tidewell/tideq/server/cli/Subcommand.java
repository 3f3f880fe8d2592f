package com.tidewell.tideq.server.cli;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ParentCommand;

/** A subcommand that talks to the cluster which the root command names. */
abstract class Subcommand {
  @ParentCommand private @Nullable Tideq tideq;

  final Tideq tideq() {
    return Objects.requireNonNull(tideq);
  }
}
