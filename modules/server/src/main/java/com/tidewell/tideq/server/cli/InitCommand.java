package com.tidewell.tideq.server.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "init", description = "Create a cluster's files without starting it.")
final class InitCommand implements Callable<Integer> {
  @Mixin private ClusterOptions options = new ClusterOptions();

  @Option(
      names = "--hosts",
      paramLabel = "FILE",
      description = "A YAML file that lists the nodes' addresses and zones.")
  private @Nullable Path hosts;

  @Override
  public Integer call() throws IOException {
    var cluster =
        options.create(hosts == null ? options.loopbackHosts() : options.hostsFrom(hosts));
    System.out.println(
        "Wrote " + options.clusterFile() + ". Put each directory on its host, and run there:");
    for (var node : cluster.nodes()) {
      System.out.println(
          "  tideq node --dir " + node.dir() + "    # on " + node.endpoint().getHost());
    }
    System.out.println(options.growthAdvice());
    return 0;
  }
}
