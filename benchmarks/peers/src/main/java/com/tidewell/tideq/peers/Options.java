package com.tidewell.tideq.peers;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The driver's options. */
final class Options {
  enum Kind {
    TIDEQ,
    NATS,
    RABBIT,
    KAFKA,
    PULSAR,
    ELASTICMQ
  }

  enum Phase {
    SATURATE,
    HALF,
    KILL
  }

  @Option(names = "--peer", required = true, description = "Set by run.sh.")
  Kind peer = Kind.TIDEQ;

  @Option(names = "--pids", required = true, split = ",", description = "Set by run.sh.")
  List<Long> pids = new ArrayList<>();

  @Option(names = "--cluster", description = "Set by run.sh, for Tideq.")
  Path clusterFile = Path.of("cluster.json");

  @Option(
      names = "--phases",
      split = ",",
      defaultValue = "saturate,half",
      description =
          "saturate: closed loop. half: open loop at half that rate, or at --rate. "
              + "kill: the same, with SIGKILL for the busiest queue's leader; must come last.")
  List<Phase> phases = new ArrayList<>();

  @Option(names = "--queues", description = "Number of queues; traffic is Zipf(1.0).")
  int queues = 1000;

  @Option(names = "--size", description = "Bytes in a body.")
  int sizeBytes = 4096;

  @Option(names = "--warmup", description = "Seconds of load before each phase is measured.")
  int warmupSeconds = 10;

  @Option(names = "--duration", description = "Seconds for which each phase is measured.")
  int seconds = 15;

  @Option(names = "--rate", description = "Messages a second in the open loop.")
  int rate;

  @Option(names = "--window", description = "Closed loop: most messages under way.")
  int window = 8192;

  @Option(names = "--max-messages", description = "Sending stops after this many messages.")
  int maxMessages = 20_000_000;

  @Option(names = "--batch", description = "SQS API: messages a call.")
  int batch = 1;

  @Option(names = "--senders", description = "SQS API: connections that send.")
  int senders = 128;

  @Option(
      names = "--receivers",
      description = "SQS API: long polls, shared out by traffic; at least one a queue.")
  int receivers = 256;

  @Option(names = "--streams", description = "NATS: streams that the queues share.")
  int streams = 24;

  @Option(
      names = "--kv",
      description = "NATS: plain streams, with each message's state in a key-value bucket.")
  boolean keyValue;

  @Option(
      names = "--links",
      description = "NATS, RabbitMQ: connections to each node, each way. Pulsar: both ways.")
  int links = 4;

  @Option(names = "--prefetch", description = "RabbitMQ: unacknowledged deliveries a consumer.")
  int prefetch = 1000;

  @Option(
      names = "--partitions",
      description = "Kafka: partitions, shared out by traffic; at least one a queue.")
  int partitions = 128;

  @Option(names = "--producers", description = "Kafka: producers.")
  int producers = 4;

  @Option(names = "--consumers", description = "Kafka: members of the share group.")
  int consumers = 12;

  @Option(
      names = "--linger",
      description = "Kafka, Pulsar: milliseconds for which the client gathers a batch.")
  int lingerMillis = 5;
}
