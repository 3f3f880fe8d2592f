package com.tidewell.tideq.stream;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * Another replica from which bodies are fetched, while the first donor's window is full. A replica
 * gets batches only after it has given a body, so that no transfer waits for one that is down or
 * behind.
 */
final class SecondDonor {
  private static final long TIMEOUT_MILLIS = 1_000;
  private static final long PROBE_EVERY_MILLIS = 1_000;

  private final StreamContext context;
  private final BodyFetcher fetcher;
  private final IntSupplier firstDonor;
  private final FetchWindow window;

  /** 0 while there is none. */
  private int node;

  private long probeDueMillis;

  SecondDonor(StreamContext context, BodyFetcher fetcher, IntSupplier firstDonor) {
    this.context = context;
    this.fetcher = fetcher;
    this.firstDonor = firstDonor;
    window = new FetchWindow(context.settings());
  }

  boolean isFree() {
    return isKnown() && window.hasRoom() && !context.peers().isCongested(node);
  }

  private boolean isKnown() {
    return node != 0 && node != firstDonor.getAsInt();
  }

  boolean isIdle() {
    return window.isEmpty();
  }

  /** Looks for one, unless there is one, with a body that the first donor is asked for too. */
  void probe(BodyRef ref, Runnable found) {
    long now = context.loop().nowMillis();
    if (isKnown() || now < probeDueMillis) return;
    probeDueMillis = now + PROBE_EVERY_MILLIS;
    for (int other : context.otherReplicas(0)) {
      if (other == firstDonor.getAsInt()) continue;
      fetcher.probe(
          other,
          ref,
          TIMEOUT_MILLIS,
          result -> {
            if (isKnown() || result.onlyBody() == null) return;
            node = other;
            found.run();
          });
    }
  }

  /** Passes on the bodies that it did not get. */
  void fetch(List<BodyRef> batch, Consumer<List<BodyRef>> done) {
    long beganMillis = context.loop().nowMillis();
    window.begin(batch);
    fetcher.fetchOnlyFrom(
        node,
        batch,
        TIMEOUT_MILLIS,
        result -> {
          window.end(batch, context.loop().nowMillis() - beganMillis);
          if (result.missing().size() > result.saidReleased()) {
            node = 0;
            probeDueMillis = context.loop().nowMillis() + PROBE_EVERY_MILLIS;
          }
          done.accept(result.missing());
        });
  }
}
