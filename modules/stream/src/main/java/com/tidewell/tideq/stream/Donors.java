package com.tidewell.tideq.stream;

import java.util.List;
import java.util.function.Consumer;

/**
 * Spreads a repair's batches over two replicas, each with its {@link FetchWindow}. Whatever the
 * second does not give is asked of every replica, so a result is as that of one {@link
 * BodyFetcher}.
 */
final class Donors {
  private final StreamContext context;
  private final BodyFetcher fetcher;
  private final FetchWindow window;
  private final SecondDonor second;
  private final Runnable onRoom;

  Donors(StreamContext context, BodyFetcher fetcher, Runnable onRoom) {
    this.context = context;
    this.fetcher = fetcher;
    this.onRoom = onRoom;
    window = new FetchWindow(context.settings());
    second = new SecondDonor(context, fetcher, fetcher::helpfulNode);
  }

  boolean haveRoom() {
    return window.hasRoom() || second.isFree();
  }

  void fetch(List<BodyRef> batch, long timeoutMillis, Consumer<BodyFetcher.Result> done) {
    if (window.hasRoom() || !second.isFree()) {
      askAll(batch, timeoutMillis, done);
      if (!window.hasRoom() && !batch.isEmpty()) second.probe(batch.getFirst(), onRoom);
    } else {
      second.fetch(batch, missing -> askAll(missing, timeoutMillis, done));
    }
  }

  private void askAll(List<BodyRef> batch, long timeoutMillis, Consumer<BodyFetcher.Result> done) {
    if (batch.isEmpty()) {
      done.accept(BodyFetcher.Result.NOTHING_MISSING);
      return;
    }
    long beganMillis = context.loop().nowMillis();
    window.begin(batch);
    fetcher.fetch(
        batch,
        timeoutMillis,
        result -> {
          window.end(batch, context.loop().nowMillis() - beganMillis);
          done.accept(result);
        });
  }
}
