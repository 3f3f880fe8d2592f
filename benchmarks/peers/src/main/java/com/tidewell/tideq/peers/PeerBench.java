package com.tidewell.tideq.peers;

import com.tidewell.tideq.client.Credentials;
import java.io.IOException;
import java.net.URI;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.json.JsonMapper;

/** The driver's command. It prints one JSON object, with a member for each phase. */
@Command(
    name = "run.sh WORK SYSTEM",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false)
public final class PeerBench implements Callable<Integer> {
  @Mixin private final Options options = new Options();

  public static void main(String[] arguments) {
    int exitCode =
        new CommandLine(new PeerBench())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setOverwrittenOptionsAllowed(true)
            .execute(arguments);
    // Some clients' shutdown hooks wait for servers that have been killed.
    Runtime.getRuntime().halt(exitCode);
  }

  @Override
  public Integer call() throws Exception {
    boolean speaksSqs =
        options.peer == Options.Kind.TIDEQ || options.peer == Options.Kind.ELASTICMQ;
    if (options.batch != 1 && !speaksSqs) {
      throw new IllegalArgumentException(
          "--batch is for the SQS API; the other clients batch by themselves");
    }
    if (options.pids.size() == 1) {
      options.phases.remove(Options.Phase.KILL); // A lone server has nothing to fail over to.
    }
    var messages = new Messages(options);
    var phases = new Phases(options, messages, peer(messages));
    var results = new LinkedHashMap<String, Object>();
    results.put("setUp", phases.setUp());
    long rate = options.rate;
    for (Options.Phase phase : options.phases) {
      if (phase != Options.Phase.SATURATE && rate == 0) {
        throw new IllegalArgumentException("an open loop needs --rate, or saturate before it");
      }
      Object result =
          switch (phase) {
            case SATURATE -> phases.saturate();
            case HALF -> phases.openLoop(rate);
            case KILL -> phases.killLeader(rate);
          };
      if (options.rate == 0 && result instanceof Phases.Saturated saturated) {
        rate = saturated.usage().messagesPerSecond() / 2;
      }
      results.put(phase.name().toLowerCase(Locale.ROOT), result);
    }
    results.put("end", messages.counts());
    System.out.println(new JsonMapper().writeValueAsString(results));
    return 0;
  }

  private Peer peer(Messages messages) throws IOException {
    return switch (options.peer) {
      case TIDEQ -> new TideqPeer(options, messages);
      case ELASTICMQ ->
          new SqsPeer(
              options,
              messages,
              List.of(URI.create("http://127.0.0.1:23400")),
              new Credentials("any", "any"));
      case NATS -> new NatsPeer(options, messages);
      case RABBIT -> new RabbitPeer(options, messages);
      case PULSAR -> new PulsarPeer(options, messages);
      case KAFKA -> new KafkaPeer(options, messages);
    };
  }
}
