package com.tidewell.tideq.server.cli;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "init", description = "Create a cluster's files without starting it.")
final class InitCommand implements Callable<Integer> {
  @Mixin private ClusterOptions options = new ClusterOptions();

  @Option(
      names = "--hosts",
      paramLabel = "FILE",
      description = "A YAML file that lists the nodes' addresses and zones.")
  private @Nullable Path hosts;

  @Spec private @Nullable CommandSpec command;

  @Override
  public Integer call() throws IOException {
    var planned = hosts == null ? options.loopbackHosts() : options.hostsFrom(hosts);
    var cluster = options.create(planned);
    System.out.println(
        "Wrote " + options.clusterFile() + ". Put each directory on its host, and run there:");
    for (var node : cluster.nodes()) {
      System.out.println(
          "  tideq node --dir " + node.dir() + "    # on " + node.endpoint().getHost());
    }
    System.out.println(options.growthAdvice());
    if (planned.nodes().stream().map(Hosts.Host::zone).distinct().count() == 2) {
      requireNonNull(command)
          .commandLine()
          .getErr()
          .println(
              "Warning: with two zones, the loss of one stops every shard that has two replicas there. Add nodes in a third.");
    }
    return 0;
  }
}
