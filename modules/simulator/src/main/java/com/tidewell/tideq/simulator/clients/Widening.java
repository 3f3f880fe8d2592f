package com.tidewell.tideq.simulator.clients;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import java.util.List;

/** Widens a queue while it serves, and knows its parts. */
final class Widening {
  private static final int MOST_PARTS = 6;

  private final Client client;
  private final TestQueue queue;
  private List<Part> parts;

  Widening(Client client, TestQueue queue) {
    this.client = client;
    this.queue = queue;
    parts = List.of(queue.part());
  }

  TestQueue anyPart() {
    return queue.at(client.dice().anyOf(parts));
  }

  void widen() {
    client.history().mayBeWide(queue);
    int width = Math.min(MOST_PARTS, parts.size() + client.dice().between(1, 2));
    client.wire().update(queue, old -> old.withWidth(Math.max(width, old.width())), this::learn);
  }

  /** A widening that was never answered may have added parts. */
  void lookUp() {
    client
        .wire()
        .<Queue>ask(backend -> backend.directory().queue(Wire.ACCOUNT, queue.name()), this::learn);
  }

  private void learn(Answer<Queue> answer) {
    if (!answer.ok() || answer.get().parts().size() <= parts.size()) return;
    parts = answer.get().parts();
    client.world().trace.count("widenings", 1);
  }
}
