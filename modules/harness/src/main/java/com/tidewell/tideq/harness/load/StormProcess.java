package com.tidewell.tideq.harness.load;

import com.tidewell.tideq.harness.history.Event;
import com.tidewell.tideq.harness.history.HistoryReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.function.Consumer;
import tools.jackson.databind.json.JsonMapper;

/** Starts {@link StormClients} in a process of their own, and leads them through their stages. */
final class StormProcess {
  private final StormClients.Plan plan;
  private final Process process;
  private final PrintWriter input;

  StormProcess(StormClients.Plan plan) throws IOException {
    this.plan = plan;
    process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx1g",
                "-XX:ActiveProcessorCount=2",
                // It lives for seconds, on the nodes' cores. Better code would come too late.
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-Xms1g",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                System.getProperty("java.class.path"),
                StormClients.class.getName())
            .redirectErrorStream(true)
            .start();
    input = new PrintWriter(process.outputWriter(), true);
    input.println(JsonMapper.shared().writeValueAsString(plan));
  }

  void proceed() {
    input.println();
  }

  void await(String stage) throws IOException {
    var output = new StringBuilder();
    var lines = process.inputReader();
    for (String line = lines.readLine(); !stage.equals(line); line = lines.readLine()) {
      if (line == null) {
        throw new IOException("the clients ended before they had " + stage + ":" + output);
      }
      output.append('\n').append(line);
    }
  }

  /** Call it once the clients have resent. */
  void readHistory(Consumer<Event> events) throws IOException {
    try (var reader = new HistoryReader(Path.of(plan.historyFile()))) {
      reader.parts().forEach(part -> reader.events(part).forEach(events));
    }
  }

  void kill() {
    process.destroyForcibly();
  }
}
