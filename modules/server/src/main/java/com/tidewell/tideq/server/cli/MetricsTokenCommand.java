package com.tidewell.tideq.server.cli;

import com.tidewell.tideq.server.monitor.MetricsToken;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.json.JsonMapper;

@Command(
    name = "metrics-token",
    description = "Print the bearer token for the pages under /metrics/. It allows nothing else.")
final class MetricsTokenCommand extends Subcommand implements Runnable {
  @Mixin private Output output = new Output();

  @Override
  public void run() {
    String token = MetricsToken.of(tideq().adminKey().secretKey());
    output.print(JsonMapper.shared().createObjectNode().put("token", token), _ -> token);
  }
}
