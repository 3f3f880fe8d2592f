package com.tidewell.tideq.harness.rig;

import java.io.IOException;
import java.nio.file.Path;

/** A release of Tideq, by its {@code bin/tideq}. */
public record Build(String name, Path launcher) {
  private static final Path ROOT = Path.of(System.getProperty("tideq.root", ".")).toAbsolutePath();

  public static Build current() {
    return new Build("this build", ROOT.resolve("bin/tideq"));
  }

  /** The first use builds it from the repository's history. */
  public static Build previous() throws IOException {
    Commands.run(ROOT.resolve("bin/lib/test-tools.sh"), "previous");
    return new Build("the last release", ROOT.resolve(".tools/previous/bin/tideq"));
  }
}
