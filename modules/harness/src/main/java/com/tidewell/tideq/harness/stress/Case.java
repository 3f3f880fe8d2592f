package com.tidewell.tideq.harness.stress;

import java.io.IOException;

/** One measurement: a subcommand of {@link Stress}. It must undo its faults. */
interface Case {
  void run(Stage stage, Findings findings) throws IOException;
}
