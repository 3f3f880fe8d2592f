package com.tidewell.tideq.harness.rig;

import java.io.IOException;
import java.nio.file.Path;

/** A release of Tideq, by its {@code bin/tideq}. */
public record Build(String name, Path launcher) {
  public static final Path ROOT = Path.of(System.getProperty("tideq.root", ".")).toAbsolutePath();

  public static Build current() {
    return new Build("this build", ROOT.resolve("bin/tideq"));
  }

  /** The first use builds it from the repository's history. */
  public static Build previous() throws IOException {
    return new Build("the last release", install("previous").resolve("bin/tideq"));
  }

  /** Returns the folder of one of the tests' tools. */
  public static Path install(String tool) throws IOException {
    Commands.run(ROOT.resolve("bin/lib/test-tools.sh"), tool);
    return ROOT.resolve(".tools", tool);
  }
}
