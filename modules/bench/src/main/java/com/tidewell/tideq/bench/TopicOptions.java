package com.tidewell.tideq.bench;

import picocli.CommandLine.Option;

/** The options of {@code --mode topics}. */
final class TopicOptions {
  @Option(
      names = "--subscribers",
      paramLabel = "N",
      description = "topics: queues for each topic (${DEFAULT-VALUE}).")
  int subscribers = 3;

  @Option(
      names = "--filtered",
      description = "topics: give each subscription a filter, so that a message reaches one queue.")
  boolean filtered;

  @Option(
      names = "--notifications",
      description = "topics: deliver notifications in JSON, and not raw messages.")
  boolean notifications;

  @Option(
      names = "--direct",
      description = "topics: send each copy to its queue instead, for comparison.")
  boolean direct;

  @Option(
      names = "--receive-later",
      description =
          "topics: receive only after the measurement, which so has the cost of storing alone.")
  boolean receiveLater;

  int copiesPerMessage() {
    return filtered ? 1 : subscribers;
  }
}
