package com.tidewell.tideq.simulator.clients;

import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Sends that a loss may take the keys of. Their ledger checks that a resend doubles nothing. */
final class Resends {
  /** Leaves time for an attempt to arrive within the five minutes. */
  private static final long LATEST_MILLIS = 270_000;

  private record Sent(long millis, Consumer<Consumer<Answer<Reply.Sent>>> attempt) {}

  private final World world;
  private final List<Sent> sent = new ArrayList<>();

  Resends(World world) {
    this.world = world;
  }

  /** Tries once, since an earlier loss may have it refused for minutes. */
  void send(Consumer<Consumer<Answer<Reply.Sent>>> attempt) {
    long millis = world.simulation.nowMillis();
    if (world.simulation.await(attempt).ok()) sent.add(new Sent(millis, attempt));
  }

  /** Any answer will do. */
  void makeOnce() {
    for (var each : sent) {
      if (world.simulation.nowMillis() - each.millis > LATEST_MILLIS) continue;
      var _ = world.simulation.await(each.attempt);
      world.trace.count("resends after a loss", 1);
    }
    sent.clear();
  }
}
